//! Rate limits.

use firemesh_types::Monotonic;

/// A token bucket that starts full.
#[derive(Clone, Copy, Debug, Default)]
pub struct Budget {
    rate_per_s: f64,
    capacity: f64,
    balance: f64,
    updated_at: Monotonic,
}

impl Budget {
    pub fn new(rate_per_s: f64, capacity: f64) -> Self {
        Self {
            rate_per_s,
            capacity,
            balance: capacity,
            updated_at: Monotonic::default(),
        }
    }

    /// Keeps what is spent.
    pub fn set_rate(&mut self, rate_per_s: f64, capacity: f64) {
        self.balance += capacity - self.capacity;
        (self.rate_per_s, self.capacity) = (rate_per_s, capacity);
    }

    pub fn has_balance(&mut self, now: Monotonic) -> bool {
        let earned = (now - self.updated_at).as_secs_f64() * self.rate_per_s;
        self.balance = (self.balance + earned).min(self.capacity);
        self.updated_at = now;
        self.balance > 0.0
    }

    /// As of the last `has_balance`.
    pub fn is_positive(&self) -> bool {
        self.balance > 0.0
    }

    /// As of the last `has_balance`.
    pub fn get_balance(&self) -> f64 {
        self.balance
    }

    /// How far the balance is below the capacity, as of the last `has_balance`.
    pub fn get_spent(&self) -> f64 {
        self.capacity - self.balance
    }

    /// As of the last `has_balance`, from 0 to 1.
    pub fn get_fill_fraction(&self) -> f64 {
        (self.balance / self.capacity).clamp(0.0, 1.0)
    }

    /// May overdraw, so that a cost that is known only afterwards delays the next use.
    pub fn charge(&mut self, cost: f64) {
        self.balance -= cost;
    }

    pub fn try_spend(&mut self, now: Monotonic, cost: f64) -> bool {
        let is_allowed = self.has_balance(now);
        if is_allowed {
            self.charge(cost);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spending_is_limited_to_capacity_plus_rate() {
        let mut budget = Budget::new(10.0, 5.0);
        let spent_count = (0..2000)
            .filter(|ms| budget.try_spend(Monotonic::from_micros(ms * 1000), 1.0))
            .count();
        assert_eq!(spent_count, 25);
    }
}
