//! The audit of slots whose bundles are only on disk.

use firemesh_replica::Output;

use super::*;

/// A node that holds the bundle of `create_listener`, and a run of `SENDER` in slot 50, only in `file`.
struct Holder {
    node: Node,
    file: Vec<u8>,
    item: Received,
}

impl Holder {
    fn new() -> Self {
        let (mut node, item) = Node::create_holder(0.0);
        add_to_history(
            &mut node.context,
            &sign_item(&create_sender(), 50..=50, false),
        );
        let file = Vec::from_iter(
            node.context
                .outputs
                .drain(..)
                .flat_map(|output| match output {
                    Output::Append { bytes, .. } => bytes,
                    _ => Vec::new(),
                }),
        );
        let history = &mut node.context.replica.history;
        history.append_item(110, 101, &vec![0; 19 << 20].into(), &mut Vec::new());
        assert_eq!(history.iter_bundles(100..=100).count(), 0);
        Self { node, file, item }
    }

    /// Returns the contents of the notices of `kinds` that the node publishes within `duration_ms`.
    fn list_published(&mut self, kinds: &[NoticeKind], duration_ms: Ms) -> Vec<Vec<u8>> {
        let mut contents = Vec::new();
        for _ in 0..duration_ms / 25 {
            for bytes in self.node.run_step() {
                self.node.audit.observe_listing(SENDER, |_| true);
                if let Some(Item::Notice(notice)) = Item::decode(&bytes) {
                    contents.extend(
                        kinds
                            .contains(&notice.kind)
                            .then(|| notice.content.to_vec()),
                    );
                }
            }
            for output in std::mem::take(&mut *self.node.context.outputs) {
                if let Output::Load(_) = output {
                    self.node.context.replica.history.add_segment(&self.file);
                }
            }
        }
        contents
    }
}

#[test]
fn an_inventory_of_evicted_slots_is_answered() {
    for (is_listed, expected_count) in [(false, 4), (true, 0)] {
        let mut holder = Holder::new();
        let content = encode_inventory(&Vec::from_iter(
            is_listed.then_some(&holder.item.bytes[1..]),
        ));
        (holder.node).receive_notice(&create_sender(), NoticeKind::Inventory, &content);
        let kinds = [NoticeKind::Fingerprints, NoticeKind::BackgroundFingerprints];
        let groups = (holder.list_published(&kinds, 10_000).into_iter())
            .flat_map(|content| Fingerprints::decode(&content).unwrap().groups);
        let run_count: usize = groups.map(|group| group.fingerprints.len()).sum();
        assert_eq!(run_count, expected_count);
    }
}

#[test]
fn an_evicted_run_that_contradicts_a_fingerprint_is_published() {
    let mut holder = Holder::new();
    let content = encode_fingerprint(0, &make_run(&create_sender(), 100..=100, true));
    (holder.node).receive_notice(&create_sender(), NoticeKind::Fingerprints, &content);
    let published = holder.list_published(&[NoticeKind::Evidence], 10_000);
    assert_eq!(published, [&holder.item.bytes[1..]]);
}

#[test]
fn a_late_bundle_is_compared_with_evicted_ones() {
    let (mut holder, second) = (Holder::new(), sign_item(&create_sender(), 50..=50, true));
    (holder.node).receive_notice(&create_sender(), NoticeKind::Evidence, &second[1..]);
    let key = create_sender().certificate.key;
    assert!(
        holder
            .node
            .context
            .replica
            .directory
            .get_proof(key)
            .is_none()
    );
    holder.list_published(&[], 100);
    assert!(
        holder
            .node
            .context
            .replica
            .directory
            .get_proof(key)
            .is_some()
    );
}

#[test]
fn evicted_slots_get_inventories_only_if_their_files_can_be_read() {
    for is_readable in [true, false] {
        let mut holder = Holder::new();
        if !is_readable {
            holder.file.clear();
        }
        let published = holder.list_published(&[NoticeKind::Inventory], 4 * 3_600_000);
        let lists = Vec::from_iter((published.iter()).filter_map(|content| {
            let inventory = Inventory::decode(content).unwrap();
            (inventory.coverage.slots.contains(&100)).then_some(inventory.bundles?)
        }));
        assert_eq!(lists.is_empty(), !is_readable);
        assert!((lists.iter()).all(|list| list.contains(&holder.item.bytes[1..])));
    }
}
