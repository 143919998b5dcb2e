//! Tuning values. An environment variable of the same name overrides each.

// Rounds, plans and proposals.
define_parameters! {
    ROUND_SLOTS = 4;
    SNAPSHOT_LAG_SLOTS = 4;
    LIVE_SLOTS = 6;
    CLASS_COUNT = 2;
    RANGE_PERCENT = 97;
    SEARCH_COUNT = 80;
    HOP_COST_PERCENT = 30;
    PROPOSER_COUNT = 0;
    PROPOSAL_LEAD_SLOTS = 7;
    PLAN_UPTIME_MS = 5000;
    FALLBACK_COUNT = 12;
    START_CADENCE = 8;
}

// Cadence, tick and budgets. A CADENCE of 0 selects the formula.
define_parameters! {
    CADENCE = 0;
    LOAD_PERCENT = 62;
    HOP_LOAD_PERCENT = 82;
    FADING_COST_PERCENT = 400;
    FRAME_SHARE_PERCENT = 16;
    MIN_TICK_MS = 15;
    TOTAL_PERCENT = 82;
    DATA_BURST_MS = 1200;
    UPLINK_RATE_PERCENT = 240;
    UPLINK_BURST = 30;
    REQUEST_PERCENT = 10;
    REQUEST_BURST = 9;
    REQUEST_BYTES_PER_S = 6000;
}

// The repair clock.
define_parameters! {
    TIMELY_MS = 25;
    SLACK_MS = 12;
    LATE_HOLD_MS = 100;
    SLOWDOWN_EXPONENT = 2;
    MIN_RATE_PERCENT = 0;
    HEARD_MS = 130;
    BLACKOUT_MS = 480;
    // 200 halves the late pairs behind batching radios. It is off because the published results lack it.
    // See journal/radio-latency-in-the-model.md.
    MIN_TRANSIT_PERCENT = 0;
    MIN_TRANSIT_WINDOW_MS = 150;
    ROUND_TRIP_PERCENT = 200;
}

// Uplinks.
define_parameters! {
    USE_SECTORS = 1;
    USE_CENTROID = 1;
    SPREAD_PERCENT = 170;
    HOP_SPREAD_PERCENT = 50;
    REPEAT_SPREAD_MS = 0;
    TAG_COUNT = 2;
    GUARD_MS = 30;
    SILENCE_MS = 125;
    ABSENCE_MS = 260;
    URGENT_MS = 550;
    URGENT_SILENCE_MS = 60;
    COPY_SHIFT = 3;
    RESEND_MS = 750;
    UPLINK_LIFETIME_MS = 1400;
    SENSED_ATTEMPT_COUNT = 6;
}

// Collectors.
define_parameters! {
    POLL_TICKS = 5;
    COLLECT_TICKS = 4;
    HOP_COLLECT_MS = 120;
    STRAGGLER_TICKS = 3;
    BUNDLE_MS = 500;
    BACKUP_MS = 570;
    BACKUP_WAIT_MS = 300;
    MAX_BUNDLE_LENGTH = 960;
}

// Forwarders and standbys.
define_parameters! {
    LEAD_MS = 450;
    LINGER_MS = 600;
    LIFETIME_MS = 2000;
    BEACON_TICKS = 6;
    MEMBER_BEACON_TICKS = 5;
    DATA_TICK_PERCENT = 100;
    HOP_DATA_TICK_MS = 5;
    BATCH_MS = 40;
    SMALL_LENGTH = 800;
    WINDOW_FRAMES = 3;
    RECEIPT_GUARD_MS = 25;
    RECEIPT_TIMEOUT_MS = 160;
    ESCALATION_COUNT = 3;
    MAX_COPY_SHIFT = 0;
    DEADLINE_STEP_MS = 1500;
    PARITY_EXPONENT_PERCENT = 180;
    PARITY_LENGTH = 1000;
    STANDBY_LEVELS = 2;
    STANDBY_MS = 290;
    STANDBY_STEP_MS = 250;
}

// Listeners.
define_parameters! {
    HOLD_MS = 400;
    WAIT_MS = 450;
    LISTENER_DELAY_MS = 80;
    FIRST_LISTING_MS = 1150;
    REQUEST_DIVISOR = 16;
    UNANSWERED_LIMIT = 3;
    WAKE_PERCENT = 15;
}

// Properties of the model, and tracing.
define_parameters! {
    SIGNED_LENGTH = 64;
    CLOCK_ERROR_MS = 5;
    TRACE_COUNTS = 0;
    TRACE_UNIT = -1;
    TRACE_SLOT = -1;
}
