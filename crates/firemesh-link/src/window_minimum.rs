//! The least sample of the current and the previous window of time.

use firemesh_types::Ms;

#[derive(Default)]
pub struct WindowMinimum {
    started_ms: Ms,
    current: Option<Ms>,
    previous: Option<Ms>,
}

impl WindowMinimum {
    pub fn add_sample(&mut self, now_ms: Ms, window_ms: Ms, sample: Ms) {
        if now_ms - self.started_ms >= window_ms {
            (self.started_ms, self.previous) = (now_ms, self.current.take());
        }
        self.current = Some(self.current.map_or(sample, |current| current.min(sample)));
    }

    pub fn get_minimum(&self) -> Option<Ms> {
        self.current.into_iter().chain(self.previous).min()
    }
}
