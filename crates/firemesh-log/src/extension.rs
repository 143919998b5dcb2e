//! What a run tells command beside its fixes: receipts of orders, and the unit's health.

use firemesh_types::{DeviceHealth, MessageId, ReceiptState, UnitHealth};

use crate::bits::{BitReader, BitWriter};

/// The most receipts in one run.
pub const MAX_RUN_RECEIPT_COUNT: usize = 4;
const PERCENT_BITS: u32 = 7;
const MAX_PERCENT: u8 = 100;
const NEIGHBOUR_COUNT_ORDER: u32 = 5;

/// The start of an order's id. Another key needs 2^64 hashes for an order with the same one. The
/// issuer needs fewer, and gains nothing, because it can sign any tally.
pub type OrderPrefix = [u8; 8];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunReceipt {
    pub order: OrderPrefix,
    pub state: ReceiptState,
}

/// It takes no bits while it is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Extension {
    pub receipts: Vec<RunReceipt>,
    pub health: Option<UnitHealth>,
}

/// The orders that a bundle has named so far. Later runs name them by index.
#[derive(Default)]
pub(crate) struct OrderTable(Vec<OrderPrefix>);

impl RunReceipt {
    pub fn new(order: MessageId, state: ReceiptState) -> Self {
        Self {
            order: std::array::from_fn(|index| order.0[index]),
            state,
        }
    }
}

impl Extension {
    pub(crate) fn write(&self, writer: &mut BitWriter, orders: &mut OrderTable) {
        writer.write_unary(self.receipts.len() as u32, MAX_RUN_RECEIPT_COUNT as u32);
        for receipt in &self.receipts {
            orders.write_order(writer, receipt.order);
            writer.write_flag(receipt.state == ReceiptState::Acknowledged);
        }
        writer.write_optional(self.health, write_health);
    }

    pub(crate) fn read(reader: &mut BitReader, orders: &mut OrderTable) -> Option<Self> {
        let receipts = (0..reader.read_unary(MAX_RUN_RECEIPT_COUNT as u32)?).map(|_| {
            Some(RunReceipt {
                order: orders.read_order(reader)?,
                state: match reader.read_flag()? {
                    true => ReceiptState::Acknowledged,
                    false => ReceiptState::Received,
                },
            })
        });
        Some(Self {
            receipts: receipts.collect::<Option<_>>()?,
            health: reader.read_optional(read_health)?,
        })
    }
}

impl OrderTable {
    /// The index 0 announces a new order.
    fn write_order(&mut self, writer: &mut BitWriter, order: OrderPrefix) {
        let index = self.0.iter().position(|known| *known == order);
        writer.write_unsigned(1, index.map_or(0, |index| index as u64 + 1));
        if index.is_none() {
            writer.write_bytes(&order);
            self.0.push(order);
        }
    }

    fn read_order(&mut self, reader: &mut BitReader) -> Option<OrderPrefix> {
        match reader.read_unsigned(1)?.checked_sub(1) {
            Some(index) => self.0.get(usize::try_from(index).ok()?).copied(),
            None => reader.read_array().inspect(|order| self.0.push(*order)),
        }
    }
}

fn write_health(writer: &mut BitWriter, health: UnitHealth) {
    for number in health.device.version {
        writer.write_unsigned(0, number.into());
    }
    writer.write_optional(health.neighbour_count, |writer, count| {
        writer.write_unsigned(NEIGHBOUR_COUNT_ORDER, count.into())
    });
    for percent in [health.loss_percent, health.device.battery_percent] {
        writer.write_optional(percent, |writer, percent| {
            writer.write_bits(PERCENT_BITS, percent.min(MAX_PERCENT).into())
        });
    }
}

fn read_health(reader: &mut BitReader) -> Option<UnitHealth> {
    let mut version = [0; 3];
    for number in &mut version {
        *number = reader.read_unsigned(0)?.try_into().ok()?;
    }
    let neighbour_count = reader
        .read_optional(|reader| reader.read_unsigned(NEIGHBOUR_COUNT_ORDER)?.try_into().ok())?;
    let read_percent = |reader: &mut BitReader| {
        Some(reader.read_bits(PERCENT_BITS)? as u8).filter(|percent| *percent <= MAX_PERCENT)
    };
    Some(UnitHealth {
        neighbour_count,
        loss_percent: reader.read_optional(read_percent)?,
        device: DeviceHealth {
            version,
            battery_percent: reader.read_optional(read_percent)?,
        },
    })
}
