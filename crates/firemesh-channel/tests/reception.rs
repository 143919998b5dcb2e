//! Latency and batching between the air and the nodes.

use std::time::Duration;

use firemesh_channel::{RadioSet, ReceiveQueue};

const RADIO_COUNT: usize = 100;

/// Pushes a frame for every radio each 7 ms, and returns each (end, arrival time, radio).
fn list_arrivals(latency_ms: [u64; 2], batch_interval_ms: u64) -> Vec<(Duration, Duration, usize)> {
    let [min, max] = latency_ms.map(Duration::from_millis);
    let mut queue = ReceiveQueue::new(min..=max, Duration::from_millis(batch_interval_ms), [1; 32]);
    for end in (0..100).map(|index| Duration::from_millis(7 * index)) {
        queue.push_frame(end, RadioSet::from_iter(0..RADIO_COUNT), end);
    }
    let mut arrivals = Vec::new();
    while let Some((time, receivers, end)) = queue.pop_arrival(Duration::MAX) {
        arrivals.extend(receivers.ones().map(|radio| (end, time, radio)));
    }
    assert_eq!(arrivals.len(), 100 * RADIO_COUNT);
    assert!(arrivals.is_sorted_by_key(|&(_, time, _)| time));
    arrivals
}

#[test]
fn each_receiver_has_its_own_uniform_latency() {
    let arrivals = list_arrivals([10, 49], 0);
    let mut counts = [0; 4];
    for &(end, time, _) in &arrivals {
        counts[((time - end).as_millis() as usize - 10) / 10] += 1;
    }
    assert!(
        counts.iter().all(|count| (2350..2650).contains(count)),
        "{counts:?}"
    );
    let mut first_frame_times: Vec<_> = (arrivals.iter())
        .filter_map(|&(end, time, _)| end.is_zero().then_some(time))
        .collect();
    first_frame_times.dedup();
    assert!(first_frame_times.len() > 25);
}

#[test]
fn frames_wait_for_the_first_batch_after_their_latency_and_keep_their_order() {
    let arrivals = list_arrivals([20, 20], 307);
    assert!(arrivals.is_sorted_by_key(|&(end, ..)| end));
    for &(end, time, _) in &arrivals {
        assert!((20..327).contains(&(time - end).as_millis()));
        assert_eq!((time - arrivals[0].1).as_nanos() % 307_000_000, 0);
    }
}
