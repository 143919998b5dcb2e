//! Keeps each sender's parity until it yields the items that the node lacks.

use firemesh_replica::item::ItemId;
use firemesh_types::{Ms, Slot, UnitId};

use crate::define_context;
use crate::parameters::LIVE_MS;
use crate::wire::parity::{MAX_UNKNOWN_SYMBOL_COUNT, Parity, count_symbols, solve_items};

define_context! {
    read: [Store],
    write: [],
}

const MAX_SYSTEM_COUNT: usize = 64;
const MAX_EQUATION_COUNT: usize = 48;

#[derive(Default)]
pub struct Decoder {
    /// Oldest first.
    systems: Vec<System>,
}

/// The parity of one generation of one sender.
struct System {
    sender: UnitId,
    generation: (Slot, bool),
    expiry_ms: Ms,
    equations: Vec<Parity>,
    /// True if every equation came in a signed frame.
    is_signed: bool,
}

impl Decoder {
    pub fn add_parity(
        &mut self,
        context: &Context,
        sender: UnitId,
        parity: Parity,
        is_signed: bool,
    ) {
        if list_unknowns(context, &parity).is_empty() {
            return;
        }
        let generation = (parity.slot, parity.is_live);
        let mut systems = self.systems.iter_mut();
        if let Some(system) =
            systems.find(|system| (system.sender, system.generation) == (sender, generation))
        {
            if system.equations.len() < MAX_EQUATION_COUNT {
                system.equations.push(parity);
                system.is_signed &= is_signed;
            }
            return;
        }
        // A sender has a few generations at a time, and cannot displace those of the others.
        let own_count = self
            .systems
            .iter()
            .filter(|system| system.sender == sender)
            .count();
        if own_count < MAX_SYSTEM_COUNT / 8 && self.systems.len() < MAX_SYSTEM_COUNT {
            self.systems.push(System {
                sender,
                generation,
                expiry_ms: context.now_ms + LIVE_MS,
                equations: vec![parity],
                is_signed,
            });
        }
    }

    /// Returns a sender, whether it signed its parity, and the items that this yields.
    /// Call it until there are none.
    pub fn take_items(&mut self, context: &Context) -> Option<(UnitId, bool, Vec<Vec<u8>>)> {
        self.systems.retain_mut(|system| {
            system.equations.retain(|parity| {
                parity
                    .window
                    .iter()
                    .any(|(id, _)| !context.store.contains(*id))
            });
            context.now_ms < system.expiry_ms && !system.equations.is_empty()
        });
        (self.systems.iter_mut())
            .find_map(|system| Some((system.sender, system.is_signed, system.solve(context)?)))
    }

    /// Returns, by slot, the symbols from `sender` whose unknowns are all among `ids`.
    pub fn count_symbols(
        &self,
        context: &Context,
        sender: UnitId,
        ids: &[ItemId],
    ) -> Vec<(Slot, usize)> {
        let count_useful = |system: &System| {
            let is_useful = |parity: &&Parity| {
                list_unknowns(context, parity)
                    .iter()
                    .all(|(id, _)| ids.contains(id))
            };
            system
                .equations
                .iter()
                .filter(is_useful)
                .map(Parity::count_symbols)
                .sum()
        };
        let systems = self
            .systems
            .iter()
            .filter(|system| system.sender == sender && system.generation.1);
        systems
            .map(|system| (system.generation.0, count_useful(system)))
            .collect()
    }
}

impl System {
    fn solve(&mut self, context: &Context) -> Option<Vec<Vec<u8>>> {
        let unknown_lists = Vec::from_iter(
            self.equations
                .iter()
                .map(|parity| list_unknowns(context, parity)),
        );
        let is_within = |part: &[(ItemId, usize)], whole: &[(ItemId, usize)]| {
            part.iter().all(|entry| whole.contains(entry))
        };
        let unknowns = unknown_lists.iter().find(|unknowns| {
            let needed_count: usize = unknowns
                .iter()
                .map(|(_, length)| count_symbols(*length))
                .sum();
            let usable = self
                .equations
                .iter()
                .zip(&unknown_lists)
                .filter(|(_, part)| is_within(part, unknowns));
            // Symbols that combine few items help with those alone.
            let count_rank = |(parity, part): (&Parity, &Vec<(ItemId, usize)>)| {
                parity
                    .count_symbols()
                    .min(part.iter().map(|(_, length)| count_symbols(*length)).sum())
            };
            needed_count <= MAX_UNKNOWN_SYMBOL_COUNT
                && usable.map(count_rank).sum::<usize>() >= needed_count
        })?;
        let mut parts = unknown_lists.iter();
        let is_usable = |_: &mut Parity| parts.next().is_some_and(|part| is_within(part, unknowns));
        let mut equations = Vec::from_iter(self.equations.extract_if(.., is_usable));
        for parity in &mut equations {
            for (id, _) in parity.window.clone() {
                if let Some(item) = context.store.get(id) {
                    parity.add_item(id, &item.bytes);
                }
            }
            parity.window.retain(|entry| unknowns.contains(entry));
        }
        let items = solve_items(unknowns, &equations);
        if items.is_none() {
            // Dropping one keeps the same elimination from running again before more arrives.
            self.equations.extend(equations.into_iter().skip(1));
        }
        items
    }
}

fn list_unknowns(context: &Context, parity: &Parity) -> Vec<(ItemId, usize)> {
    let window = parity.window.iter().copied();
    window
        .filter(|(id, _)| !context.store.contains(*id))
        .collect()
}
