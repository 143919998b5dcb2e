//! The bytes that all gateways of a net may import together. Each gateway has its own copy of it.

use firemesh_link::budget::Budget;
use firemesh_types::Monotonic;

/// What the budget can save up for stale units.
const BURST_S: f64 = 4.0;
/// How fast it can spend that, and how much of it at once. All at once, after an outage, makes the net's own updates late.
const PEAK_RATE_FACTOR: f64 = 1.25;
const PEAK_BURST_S: f64 = 0.25;
/// Gateways estimate the rate differently. Without this limit, the one with the lower estimate would have
/// a growing debt for the other's imports, and be idle for as long after the other fails.
const MAX_DEBT_S: f64 = 1.0;

#[derive(Default)]
pub struct ImportBudget {
    /// In bytes a second. It is 0 until the first `set_rate`.
    rate: f64,
    mean: Budget,
    peak: Budget,
}

impl ImportBudget {
    /// The budget starts empty, because another gateway may have spent it.
    pub fn set_rate(&mut self, now: Monotonic, rate: f64) {
        self.mean.set_rate(rate, rate * BURST_S);
        (self.peak).set_rate(PEAK_RATE_FACTOR * rate, rate * PEAK_BURST_S);
        if std::mem::replace(&mut self.rate, rate) == 0.0 {
            self.mean.has_balance(now);
            self.mean.charge(self.mean.get_balance());
        }
    }

    pub fn has_balance(&mut self, now: Monotonic) -> bool {
        self.mean.has_balance(now) && self.peak.has_balance(now)
    }

    /// As of the last `has_balance`, from 0 to 1.
    pub fn get_fill_fraction(&self) -> f64 {
        self.mean.get_fill_fraction()
    }

    pub fn charge_own(&mut self, byte_count: usize) {
        self.mean.charge(byte_count as f64);
        self.peak.charge(byte_count as f64);
    }

    /// Takes another gateway's import.
    pub fn charge_heard(&mut self, now: Monotonic, byte_count: usize) {
        for budget in [&mut self.mean, &mut self.peak] {
            budget.has_balance(now);
            let max_cost = (budget.get_balance() + self.rate * MAX_DEBT_S).max(0.0);
            budget.charge(max_cost.min(byte_count as f64));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn to_instant(time_ms: u64) -> Monotonic {
        Monotonic::from_micros(1000 * time_ms)
    }

    #[test]
    fn standby_gateway_imports_a_second_after_a_faster_one_fails() {
        let mut budget = ImportBudget::default();
        budget.set_rate(to_instant(0), 3000.0);
        // Half an hour at 3,300 bytes a second.
        let end_ms = 1_800_000;
        for time_ms in (100..=end_ms).step_by(100) {
            budget.charge_heard(to_instant(time_ms), 330);
        }
        assert!(!budget.has_balance(to_instant(end_ms + 900)));
        assert!(budget.has_balance(to_instant(end_ms + 1100)));
    }

    #[test]
    fn new_gateway_has_no_savings() {
        let mut budget = ImportBudget::default();
        budget.set_rate(to_instant(60_000), 3000.0);
        assert!(budget.has_balance(to_instant(61_000)));
        assert_eq!(budget.get_fill_fraction(), 1.0 / BURST_S);
    }
}
