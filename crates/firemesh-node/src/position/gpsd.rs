//! gpsd: a main connection, and one for each receiver while it serves several.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};

use firemesh_interop::ReceiverEpoch;
use firemesh_interop::gpsd::{GpsdDecoder, format_watch_request};

use super::datum_flag::DatumFlag;
use super::flushing_reader::FlushingReader;
use super::sink::EpochSink;
use super::{SOURCE_LINK_OPTIONS, lock_mutex};
use crate::link::{Link, LinkAddress, LinkHealth, LinkOptions, read_lines};

/// What all connections share. Lock its fields in their order.
struct GpsdSource {
    decoder: Mutex<GpsdDecoder>,
    sink: Mutex<EpochSink>,
    datum_flag: Mutex<DatumFlag>,
}

pub(super) fn start_client(
    address: LinkAddress,
    device: Option<String>,
    datum_flag: DatumFlag,
    sink: EpochSink,
) -> io::Result<Link> {
    let watch_request = format_watch_request(device.as_deref());
    let mut decoder = GpsdDecoder::new(device);
    if datum_flag.is_set() {
        decoder.await_datum();
    }
    let source = Arc::new(GpsdSource {
        decoder: Mutex::new(decoder),
        sink: Mutex::new(sink),
        datum_flag: Mutex::new(datum_flag),
    });
    Link::start(address, SOURCE_LINK_OPTIONS, move |link, reader| {
        link.send_bytes(watch_request.as_bytes());
        lock_mutex(&source.decoder).reset_receiver();
        let flush_epoch = || lock_mutex(&source.decoder).flush_epoch();
        let mut device_links = BTreeMap::new();
        let result = read_lines(
            FlushingReader::wrap_reader(reader, &source.sink, flush_epoch),
            |line| {
                if line.starts_with(b"{") {
                    link.health.record_message();
                }
                source.handle_line(&link.health, |decoder| decoder.decode_line(line));
                let requests = lock_mutex(&source.decoder).take_requests();
                if !requests.is_empty() {
                    link.send_bytes(requests.as_bytes());
                }
                source.update_device_links(link, &mut device_links);
            },
        );
        device_links.values().for_each(Link::close_link);
        result
    })
}

impl GpsdSource {
    fn handle_line(
        &self,
        health: &LinkHealth,
        decode_line: impl FnOnce(&mut GpsdDecoder) -> Vec<ReceiverEpoch>,
    ) {
        let mut decoder = lock_mutex(&self.decoder);
        let epochs = decode_line(&mut decoder);
        lock_mutex(&self.sink).send_epochs(epochs);
        lock_mutex(&self.sink).observe_datum(decoder.expects_other_datum());
        lock_mutex(&self.datum_flag).set_value(decoder.expects_other_datum());
        if let Some(problem) = decoder.take_warning() {
            health.record_problem(problem);
        }
    }

    fn update_device_links(self: &Arc<Self>, main: &Link, links: &mut BTreeMap<String, Link>) {
        let decoder = lock_mutex(&self.decoder);
        let devices = Vec::from_iter(decoder.list_separate_devices());
        for (_, link) in links.extract_if(.., |device, _| !devices.contains(&device.as_str())) {
            link.close_link();
        }
        for device in devices {
            if !links.contains_key(device) {
                match self.start_device_link(main, device.to_owned()) {
                    Ok(link) => drop(links.insert(device.to_owned(), link)),
                    Err(error) => {
                        (main.health).record_problem(format!("cannot watch {device:?}: {error}"))
                    }
                }
            }
        }
    }

    fn start_device_link(self: &Arc<Self>, main: &Link, device: String) -> io::Result<Link> {
        let (source, health) = (Arc::clone(self), main.health.clone());
        // A listed device may be silent for good.
        let options = LinkOptions {
            silence_timeout: None,
            ..SOURCE_LINK_OPTIONS
        };
        Link::start(main.address.clone(), options, move |link, reader| {
            link.send_bytes(format_watch_request(Some(&device)).as_bytes());
            let result = read_lines(reader, |line| {
                source.handle_line(&health, |decoder| decoder.decode_device_line(&device, line));
            });
            lock_mutex(&source.decoder).close_device_connection(&device);
            result
        })
    }
}
