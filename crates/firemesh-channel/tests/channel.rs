//! The channel against airtime and loss figures computed by hand.

use std::time::Duration;

use firemesh_channel::Elevation::{self, Air, Ground};
use firemesh_channel::{
    Area, Channel, ChannelConfig, Delivery, Frame, JamPattern, JammerConfig, RadioSet, Refusal,
};
use firemesh_types::HopKey;

const KEY: HopKey = HopKey([1; 32]);
const OTHER_KEY: HopKey = HopKey([2; 32]);
/// (3109 + 16) * 8 / 2.5 Mbit/s is one dwell, so consecutive frames draw fresh frequencies.
const DWELL_FRAME_BYTES: usize = 3109;
const SAMPLE_COUNT: usize = 20_000;

/// Radios on the east axis, switched on and with [`KEY`] loaded.
fn create_channel(
    config: ChannelConfig,
    jammers: Vec<JammerConfig>,
    radios: &[(Elevation, f64)],
) -> Channel<()> {
    let mut channel = Channel::new(
        config,
        jammers,
        radios.iter().map(|radio| radio.0).collect(),
        [7; 32],
    );
    channel.set_positions(
        &radios
            .iter()
            .map(|radio| [radio.1, 0.0])
            .collect::<Vec<_>>(),
    );
    for radio in 0..radios.len() {
        channel.switch_on(radio);
        channel.load_hop_key(radio, KEY);
    }
    channel
}

fn create_default_channel(radios: &[(Elevation, f64)]) -> Channel<()> {
    create_channel(ChannelConfig::default(), Vec::new(), radios)
}

/// Three crews in range of each other, 500 m apart.
fn create_lossy_channel(fading_loss: f64, jammers: Vec<JammerConfig>) -> Channel<()> {
    let mut config = ChannelConfig {
        fading_loss,
        ..ChannelConfig::default()
    };
    config.radio.max_frame_bytes = 4000;
    create_channel(
        config,
        jammers,
        &[(Ground, 0.0), (Ground, 500.0), (Ground, 1000.0)],
    )
}

fn create_jammer(pattern: JamPattern) -> JammerConfig {
    JammerConfig {
        pattern,
        active: Duration::ZERO..Duration::MAX,
        area: None,
    }
}

fn enqueue_frame(channel: &mut Channel<()>, radio: usize, length: usize) -> Result<(), Refusal> {
    channel.enqueue_frame(
        radio,
        Frame {
            length,
            audience: None,
            payload: (),
        },
    )
}

fn deliver_next_frames(channel: &mut Channel<()>) -> Vec<Delivery<()>> {
    let mut deliveries = Vec::new();
    if let Some(time) = channel.get_next_delivery_time() {
        channel.advance(time, &mut deliveries);
    }
    deliveries
}

fn deliver_all_frames(channel: &mut Channel<()>) -> Vec<Delivery<()>> {
    std::iter::repeat_with(|| deliver_next_frames(channel))
        .take_while(|batch| !batch.is_empty())
        .flatten()
        .collect()
}

fn send_frame(channel: &mut Channel<()>, radio: usize, length: usize) -> Vec<usize> {
    enqueue_frame(channel, radio, length).unwrap();
    deliver_next_frames(channel)[0].receivers.ones().collect()
}

/// Returns the loss at radio 1, at radio 2 and at both at once, of frames from radio 0.
fn measure_loss(channel: &mut Channel<()>) -> [f64; 3] {
    let mut counts = [0; 3];
    for _ in 0..SAMPLE_COUNT {
        let receivers = send_frame(channel, 0, DWELL_FRAME_BYTES);
        counts[0] += usize::from(!receivers.contains(&1));
        counts[1] += usize::from(!receivers.contains(&2));
        counts[2] += usize::from(receivers.is_empty());
    }
    counts.map(|count| count as f64 / SAMPLE_COUNT as f64)
}

/// Keeps every queue full for 10 s, and returns each radio's share of that time on air.
fn measure_shares(channel: &mut Channel<()>, lengths: &[usize]) -> Vec<f64> {
    let mut shares = vec![0.0; lengths.len()];
    while channel
        .get_next_delivery_time()
        .is_none_or(|time| time < Duration::from_secs(10))
    {
        for (radio, &length) in lengths.iter().enumerate() {
            while enqueue_frame(channel, radio, length).is_ok() {}
        }
        for delivery in deliver_next_frames(channel) {
            shares[delivery.transmitter] += (delivery.end - delivery.start).as_secs_f64() / 10.0;
        }
    }
    shares
}

/// The tolerance is four standard deviations of a share of 0.5 over [`SAMPLE_COUNT`] samples.
#[track_caller]
fn assert_shares(actual: &[f64], expected: &[f64]) {
    let is_close = actual
        .iter()
        .zip(expected)
        .all(|(actual, expected)| (actual - expected).abs() < 0.014);
    assert!(is_close, "measured {actual:?}, expected {expected:?}");
}

fn collect_radios(radios: &[usize]) -> RadioSet {
    radios.iter().copied().collect()
}

#[test]
fn frames_take_turns_however_far_apart_their_transmitters_are() {
    let mut channel = create_default_channel(&[(Ground, 0.0), (Ground, 100_000.0)]);
    enqueue_frame(&mut channel, 0, 1200).unwrap();
    enqueue_frame(&mut channel, 1, 109).unwrap();
    let times: Vec<_> = deliver_all_frames(&mut channel)
        .iter()
        .map(|frame| (frame.start.as_nanos(), frame.end.as_nanos()))
        .collect();
    // 1216 and 125 bytes at 3.2 microseconds each.
    assert_eq!(times, [(0, 3_891_200), (3_891_200, 4_291_200)]);
}

#[test]
fn a_frame_is_not_delivered_before_its_airtime_ends() {
    let mut channel = create_default_channel(&[(Ground, 0.0), (Ground, 1.0)]);
    let mut deliveries = Vec::new();
    channel.advance(Duration::from_secs(1), &mut deliveries);
    enqueue_frame(&mut channel, 0, 109).unwrap();
    channel.advance(Duration::from_micros(1_000_399), &mut deliveries);
    assert!(deliveries.is_empty());
    channel.advance(Duration::from_micros(1_000_400), &mut deliveries);
    assert_eq!(deliveries.len(), 1);
}

#[test]
fn busy_radios_share_airtime_equally_whatever_their_frame_lengths() {
    let mut channel = create_default_channel(&[(Ground, 0.0); 4]);
    assert_shares(
        &measure_shares(&mut channel, &[1200, 20, 300, 77]),
        &[0.25; 4],
    );
}

#[test]
fn a_short_frame_does_not_wait_for_a_round_of_long_frames() {
    let mut channel = create_default_channel(&[(Ground, 0.0); 10]);
    for radio in 0..9 {
        enqueue_frame(&mut channel, radio, 1200).unwrap();
    }
    enqueue_frame(&mut channel, 9, 100).unwrap();
    assert_eq!(deliver_all_frames(&mut channel)[1].transmitter, 9);
}

#[test]
fn a_radio_refuses_a_33rd_frame_and_a_long_frame() {
    let mut channel = create_default_channel(&[(Ground, 0.0)]);
    assert_eq!(enqueue_frame(&mut channel, 0, 1201), Err(Refusal::TooLong));
    for _ in 0..32 {
        enqueue_frame(&mut channel, 0, 10).unwrap();
    }
    assert_eq!(enqueue_frame(&mut channel, 0, 10), Err(Refusal::QueueFull));
    deliver_next_frames(&mut channel);
    assert_eq!(enqueue_frame(&mut channel, 0, 10), Ok(()));
}

#[test]
fn switching_off_drops_the_queue_and_the_key() {
    let mut channel = create_default_channel(&[(Ground, 0.0), (Ground, 1.0)]);
    for _ in 0..3 {
        enqueue_frame(&mut channel, 0, 10).unwrap();
    }
    channel.switch_off(0);
    assert_eq!(
        enqueue_frame(&mut channel, 0, 10),
        Err(Refusal::SwitchedOff)
    );
    let deliveries = deliver_all_frames(&mut channel);
    assert!(deliveries.len() == 1 && deliveries[0].is_transmitter_reset);
    channel.switch_on(0);
    assert_eq!(send_frame(&mut channel, 1, 10), []);
    channel.load_hop_key(0, KEY);
    assert_eq!(send_frame(&mut channel, 1, 10), [0]);
}

#[test]
fn range_depends_on_both_kinds() {
    let mut channel = create_default_channel(&[
        (Ground, 0.0),
        (Air, 0.0),
        (Ground, 1500.0),
        (Ground, 1501.0),
        (Air, 6000.0),
        (Air, 6001.0),
        (Ground, 6001.0),
        (Air, 15_000.0),
        (Air, 15_001.0),
    ]);
    assert_eq!(send_frame(&mut channel, 0, 10), [1, 2, 4]);
    assert_eq!(send_frame(&mut channel, 1, 10), [0, 2, 3, 4, 5, 7]);
}

#[test]
fn an_aimed_frame_reaches_only_its_audience_in_range() {
    let mut channel = create_default_channel(&[
        (Ground, 0.0),
        (Ground, 1.0),
        (Ground, 2.0),
        (Ground, 9000.0),
    ]);
    channel
        .enqueue_frame(
            0,
            Frame {
                length: 10,
                audience: Some(collect_radios(&[2, 3])),
                payload: (),
            },
        )
        .unwrap();
    assert!(
        deliver_next_frames(&mut channel)[0]
            .receivers
            .ones()
            .eq([2])
    );
}

#[test]
fn only_a_bridge_crosses_a_partition() {
    let mut channel = create_default_channel(&[(Ground, 0.0); 4]);
    channel.add_partition(5, vec![collect_radios(&[0, 1]), collect_radios(&[2, 3])]);
    assert_eq!(send_frame(&mut channel, 0, 10), [1]);
    channel.set_bridge(3, true);
    assert_eq!(send_frame(&mut channel, 0, 10), [1, 3]);
    assert_eq!(send_frame(&mut channel, 3, 10), [0, 1, 2]);
    channel.remove_partition(5);
    assert_eq!(send_frame(&mut channel, 0, 10), [1, 2, 3]);
}

#[test]
fn another_key_hears_one_dwell_in_fifty() {
    let mut channel = create_lossy_channel(0.0, Vec::new());
    channel.load_hop_key(2, OTHER_KEY);
    let loss = measure_loss(&mut channel);
    assert!(loss[0] == 0.0 && (loss[1] - 0.98).abs() < 0.004, "{loss:?}");
}

#[test]
fn a_frame_keeps_the_keys_of_its_start() {
    let mut channel = create_default_channel(&[(Ground, 0.0), (Ground, 1.0)]);
    for _ in 0..20 {
        channel.load_hop_key(1, KEY);
        enqueue_frame(&mut channel, 0, 1200).unwrap();
        channel.load_hop_key(1, OTHER_KEY);
        assert!(deliver_next_frames(&mut channel)[0].receivers.contains(1));
    }
}

#[test]
fn jamming_loss_is_the_same_at_every_receiver() {
    let period = Duration::from_secs(1);
    for pattern in [
        JamPattern::Random { loss: 0.4 },
        JamPattern::Sweep { loss: 0.4 },
        JamPattern::Burst {
            loss: 0.4,
            period,
            phase: period / 3,
        },
    ] {
        assert_shares(
            &measure_loss(&mut create_lossy_channel(0.0, vec![create_jammer(pattern)])),
            &[0.4; 3],
        );
    }
}

#[test]
fn a_share_between_two_frequency_counts_is_met_on_average() {
    let mut config = ChannelConfig {
        frequency_count: 2,
        ..ChannelConfig::default()
    };
    config.radio.max_frame_bytes = 4000;
    let jammers = vec![create_jammer(JamPattern::Random { loss: 0.3 })];
    assert_shares(
        &measure_loss(&mut create_channel(config, jammers, &[(Ground, 0.0); 3])),
        &[0.3; 3],
    );
}

#[test]
fn fading_is_independent_at_each_receiver() {
    assert_shares(
        &measure_loss(&mut create_lossy_channel(0.4, Vec::new())),
        &[0.4, 0.4, 0.16],
    );
}

#[test]
fn losses_combine_as_a_product_inside_each_jammers_area() {
    let local = JammerConfig {
        area: Some(Area {
            center_m: [1000.0, 0.0],
            radius_m: 100.0,
        }),
        ..create_jammer(JamPattern::Random { loss: 0.5 })
    };
    let jammers = vec![create_jammer(JamPattern::Random { loss: 0.2 }), local];
    // 1 - 0.9 * 0.8, and 1 - 0.9 * 0.8 * 0.5.
    assert_shares(
        &measure_loss(&mut create_lossy_channel(0.1, jammers)),
        &[0.28, 0.64],
    );
}

#[test]
fn a_burst_covers_its_share_of_each_period_while_the_jammer_is_active() {
    let pattern = JamPattern::Burst {
        loss: 0.25,
        period: Duration::from_millis(200),
        phase: Duration::from_millis(180),
    };
    let jammer = JammerConfig {
        active: Duration::from_millis(10)..Duration::from_millis(400),
        ..create_jammer(pattern)
    };
    let mut channel = create_lossy_channel(0.0, vec![jammer]);
    let lost_starts_ms: Vec<_> = (0..60)
        .filter(|_| send_frame(&mut channel, 0, DWELL_FRAME_BYTES).is_empty())
        .map(|index| index * 10)
        .collect();
    assert_eq!(lost_starts_ms, [10, 20, 180, 190, 200, 210, 220, 380, 390]);
}

#[test]
fn a_keyed_jammer_silences_its_key_and_barely_touches_another() {
    let mut channel = create_lossy_channel(0.0, vec![create_jammer(JamPattern::Keyed(KEY))]);
    assert_eq!(measure_loss(&mut channel), [1.0; 3]);
    for radio in 0..3 {
        channel.load_hop_key(radio, OTHER_KEY);
    }
    assert!((measure_loss(&mut channel)[0] - 0.02).abs() < 0.004);
}

#[test]
fn spatial_reuse_overlaps_frames_only_without_a_common_neighbour() {
    let config = ChannelConfig {
        spatial_reuse: true,
        ..ChannelConfig::default()
    };
    let mut apart = create_channel(
        config.clone(),
        Vec::new(),
        &[(Ground, 0.0), (Ground, 3000.0)],
    );
    assert_shares(&measure_shares(&mut apart, &[1200, 200]), &[1.0, 1.0]);
    let mut joined = create_channel(
        config,
        Vec::new(),
        &[(Ground, 0.0), (Ground, 3000.0), (Ground, 1500.0)],
    );
    assert_shares(&measure_shares(&mut joined, &[1200, 200]), &[0.5, 0.5]);
}

#[test]
fn spatial_reuse_leaves_airtime_to_a_long_range_radio() {
    let config = ChannelConfig {
        spatial_reuse: true,
        ..ChannelConfig::default()
    };
    // The crews are out of range of each other, but the drone hears both.
    let radios = [
        (Ground, -5000.0),
        (Ground, 5000.0),
        (Air, 0.0),
        (Ground, 50_000.0),
    ];
    let shares = measure_shares(
        &mut create_channel(config, Vec::new(), &radios),
        &[1200, 700, 300, 100],
    );
    assert_shares(&shares, &[1.0 / 3.0, 1.0 / 3.0, 1.0 / 3.0, 1.0]);
}
