//! Connected honest nodes end with the same records, whatever the loss, the restarts and the liars.

use std::cmp::Ordering;

use firemesh_sync::records::{HeldRecord, RecordSet};
use firemesh_sync::{
    Assembler, Collection, Exchange, Fragment, Listing, RecordFilter, Request, State, Summary,
    SyncMessage, encode_fragments,
};
use firemesh_types::{Ms, UnitId};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const COLLECTIONS: [Collection; 3] = [Collection::Keys, Collection::Proofs, Collection::Messages];
const STEP_MS: Ms = 100;
const FAULT_MS: Ms = 10_000;
/// The longest chain has seven lossy hops, and each record several fragments without any repeat.
const TIMEOUT_MS: Ms = 60_000;

#[derive(Default)]
struct Node {
    records: RecordSet,
    exchange: Exchange,
    assembler: Assembler,
}

/// A chain with some further links. Every node hears every liar.
struct Mesh {
    nodes: Vec<Node>,
    links: Vec<[usize; 2]>,
    /// What the authority has signed.
    records: Vec<HeldRecord>,
    liar_count: u16,
    frame_loss: f64,
    rng: StdRng,
    now_ms: Ms,
}

impl Mesh {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let node_count = rng.random_range(2..=8);
        let mut links = Vec::from_iter((1..node_count).map(|index| [index - 1, index]));
        links.extend((0..3).map(|_| [(); 2].map(|()| rng.random_range(0..node_count))));
        let records = Vec::from_iter((0..30).map(|_| {
            let bytes = Vec::from_iter((0..rng.random_range(70..1500)).map(|_| rng.random::<u8>()));
            HeldRecord::new(*COLLECTIONS.choose(&mut rng).unwrap(), &bytes)
        }));
        let mut nodes = Vec::from_iter((0..node_count).map(|_| Node::default()));
        for record in &records {
            nodes[rng.random_range(0..node_count)]
                .records
                .insert(record, None);
        }
        let (liar_count, frame_loss) = (rng.random_range(0..=6), rng.random_range(0.0..0.4));
        Self {
            nodes,
            links,
            records,
            liar_count,
            frame_loss,
            rng,
            now_ms: 0,
        }
    }

    fn list_receivers(&mut self, sender: usize) -> Vec<usize> {
        let is_linked = |index: &usize| {
            *index != sender
                && (self.links.contains(&[sender, *index])
                    || self.links.contains(&[*index, sender]))
        };
        let linked = (0..self.nodes.len()).filter(is_linked);
        linked
            .filter(|_| !self.rng.random_bool(self.frame_loss))
            .collect()
    }

    fn receive_summary(&mut self, index: usize, holder: UnitId, summary: &Summary) {
        let orderings = summary.compare(&self.nodes[index].records.summarize(summary.salt));
        self.nodes[index]
            .exchange
            .observe_summary(self.now_ms, holder, orderings);
        for collection in COLLECTIONS {
            let (node, role) = (&mut self.nodes[index], (false, 8));
            if node
                .exchange
                .select_request(self.now_ms, holder, collection, role, &mut self.rng)
            {
                node.exchange
                    .count_request(self.now_ms, holder, collection, 1);
                let ids = Vec::from_iter(
                    node.records
                        .iter_collection(collection)
                        .map(|record| record.id),
                );
                let request = SyncMessage::Request(Request {
                    holder,
                    time: None,
                    hop_key_epoch: 0,
                    collection,
                    listing: Listing::Filter(RecordFilter::new(&ids, self.rng.random(), 1000)),
                    partial_record: node.assembler.find_partial_record(self.now_ms, holder),
                });
                self.send_message(index, &request.encode());
            }
        }
    }

    fn send_message(&mut self, sender: usize, bytes: &[u8]) {
        for index in self.list_receivers(sender) {
            self.receive_message(index, UnitId(sender as u16), bytes);
        }
    }

    fn receive_message(&mut self, index: usize, sender: UnitId, bytes: &[u8]) {
        let (node, now_ms) = (&mut self.nodes[index], self.now_ms);
        match SyncMessage::decode(bytes).unwrap() {
            SyncMessage::Request(request) if request.holder.to_index() != index => {
                node.exchange
                    .observe_request(now_ms, request.holder, request.collection, false);
            }
            SyncMessage::Request(Request {
                collection,
                listing: Listing::Filter(filter),
                partial_record,
                ..
            }) => {
                let missing = (node.records.iter_collection(collection))
                    .filter(|record| filter.is_missing(record.id));
                for bytes in Vec::from_iter(
                    missing.flat_map(|record| encode_fragments(false, &record.bytes, 720)),
                ) {
                    if !(partial_record.iter())
                        .any(|partial| partial.contains(Fragment::decode(&bytes).unwrap()))
                    {
                        self.send_message(index, &bytes);
                    }
                }
            }
            SyncMessage::Fragment(bytes) => {
                let fragment = Fragment::decode(bytes).unwrap();
                if let Some((bytes, _)) = node.assembler.add_fragment(now_ms, sender, fragment) {
                    let record = self.records.iter().find(|record| *record.bytes == bytes);
                    let record = record.expect("a false fragment has passed the checksum");
                    node.assembler.remove_record(fragment.checksum);
                    if node.records.insert(record, None) {
                        node.exchange
                            .observe_progress(now_ms, sender, record.collection);
                    }
                }
            }
            message => panic!("no node sends {message:?}"),
        }
    }

    /// Each liar claims to be ahead or echoes the node's own summary, forges a request to an honest one, and corrupts a fragment.
    fn send_lies(&mut self, index: usize, salt: u8) {
        for liar in (100..100 + self.liar_count).map(UnitId) {
            let mut summary = self.nodes[index].records.summarize(salt);
            if liar.0 % 2 == 0 {
                summary.states = [State {
                    version: 9,
                    count: 999,
                    checksum: 0,
                }; _];
            }
            self.receive_summary(index, liar, &summary);
            let record = self.records.choose(&mut self.rng).unwrap();
            let holder = UnitId(self.rng.random_range(0..self.nodes.len() as u16));
            (self.nodes[index].exchange).observe_request(
                self.now_ms,
                holder,
                record.collection,
                false,
            );
            let mut bytes = encode_fragments(false, &record.bytes, 720).remove(0);
            *bytes.last_mut().unwrap() ^= 1;
            self.receive_message(index, liar, &bytes);
        }
    }

    fn run_step(&mut self) {
        self.now_ms += STEP_MS;
        let salt = (self.now_ms / 500) as u8;
        for index in 0..self.nodes.len() {
            self.send_lies(index, salt);
            let summary = self.nodes[index].records.summarize(salt);
            for receiver in self.list_receivers(index) {
                self.receive_summary(receiver, UnitId(index as u16), &summary);
            }
        }
    }

    fn count_records(&self) -> (usize, usize) {
        let count_holders = |record: &HeldRecord| {
            (self.nodes.iter())
                .filter(|node| node.records.get(record.id).is_some())
                .count()
        };
        let counts = self.records.iter().map(count_holders);
        (
            counts.clone().filter(|count| *count > 0).count(),
            counts.filter(|count| *count == self.nodes.len()).count(),
        )
    }
}

#[test]
fn connected_nodes_converge_through_loss_restarts_and_lies() {
    for seed in 0..200 {
        let mut mesh = Mesh::new(seed);
        while mesh.now_ms < FAULT_MS {
            mesh.run_step();
            if mesh.rng.random_bool(0.03) {
                let index = mesh.rng.random_range(0..mesh.nodes.len());
                let records = std::mem::take(&mut mesh.nodes[index]).records;
                if mesh.rng.random() {
                    mesh.nodes[index].records = records;
                }
            }
        }
        // A wiped disk may have had the only copy.
        let (surviving_count, _) = mesh.count_records();
        while mesh.count_records().1 < surviving_count {
            mesh.run_step();
            assert!(
                mesh.now_ms < FAULT_MS + TIMEOUT_MS,
                "seed {seed}: {:?}",
                mesh.count_records()
            );
        }
        let summaries = Vec::from_iter(mesh.nodes.iter().map(|node| node.records.summarize(0)));
        assert!(
            (summaries.iter())
                .all(|summary| summary.compare(&summaries[0]) == [Ordering::Equal; _])
        );
    }
}

#[test]
fn an_awaited_record_is_requested_while_others_still_arrive() {
    let is_requested = |is_awaited| {
        let (mut exchange, holder) = (Exchange::default(), UnitId(1));
        exchange.observe_summary(0, holder, [Ordering::Greater; _]);
        exchange.observe_progress(0, holder, Collection::Keys);
        if is_awaited {
            exchange.await_record(STEP_MS, Collection::Keys);
        }
        let mut rng = StdRng::seed_from_u64(0);
        exchange.select_request(STEP_MS, holder, Collection::Keys, (true, 1), &mut rng)
    };
    assert_eq!([false, true].map(is_requested), [false, true]);
}
