//! Channel access: deficit round robin over the radios' queues.
//!
//! Airtime is proportional to a frame's length plus overhead, so deficits are kept in bytes.

use std::collections::VecDeque;

/// Small against a full frame, so that a short frame does not wait for a round of long ones.
const QUANTUM_BYTES: usize = 64;

pub(crate) struct Scheduler<T> {
    queues: Vec<Queue<T>>,
    /// The radios with queued frames, in service order.
    backlogged: VecDeque<usize>,
    /// True if the first backlogged radio has had its quantum for this round.
    is_first_credited: bool,
}

struct Queue<T> {
    /// Each frame with its cost in bytes.
    frames: VecDeque<(usize, T)>,
    deficit_bytes: usize,
    spare_deficit_bytes: usize,
}

impl<T> Scheduler<T> {
    pub fn new(radio_count: usize) -> Self {
        let create_queue = |_| Queue {
            frames: VecDeque::new(),
            deficit_bytes: 0,
            spare_deficit_bytes: 0,
        };
        Self {
            queues: (0..radio_count).map(create_queue).collect(),
            backlogged: VecDeque::new(),
            is_first_credited: false,
        }
    }

    pub fn push_frame(&mut self, radio: usize, cost_bytes: usize, frame: T) {
        if self.queues[radio].frames.is_empty() {
            self.backlogged.push_back(radio);
        }
        self.queues[radio].frames.push_back((cost_bytes, frame));
    }

    pub fn clear_queue(&mut self, radio: usize) {
        self.is_first_credited &= self.backlogged.front() != Some(&radio);
        self.backlogged.retain(|&other| other != radio);
        self.queues[radio].frames.clear();
        self.queues[radio].deficit_bytes = 0;
        self.queues[radio].spare_deficit_bytes = 0;
    }

    /// Removes and returns the next frame in round-robin order.
    pub fn pop_frame(&mut self) -> Option<(usize, T)> {
        loop {
            let radio = *self.backlogged.front()?;
            let queue = &mut self.queues[radio];
            if !self.is_first_credited {
                queue.deficit_bytes += QUANTUM_BYTES;
                self.is_first_credited = true;
            }
            let cost_bytes = queue.frames.front()?.0;
            if cost_bytes <= queue.deficit_bytes {
                queue.deficit_bytes -= cost_bytes;
                return self.pop_frame_at(0);
            }
            self.backlogged.rotate_left(1);
            self.is_first_credited = false;
        }
    }

    /// Removes and returns a frame out of turn, for airtime that the radio whose turn it is cannot
    /// use. The eligible radios share that airtime in a round robin with deficits of its own.
    pub fn pop_spare_frame(&mut self, is_eligible: impl Fn(usize) -> bool) -> Option<(usize, T)> {
        let eligible: Vec<(usize, usize)> = (self.backlogged.iter().copied().enumerate())
            .filter(|&(_, radio)| is_eligible(radio))
            .collect();
        let get_shortfall = |queue: &Queue<T>| {
            let cost_bytes = queue.frames.front().map_or(0, |frame| frame.0);
            cost_bytes.saturating_sub(queue.spare_deficit_bytes)
        };
        let &(index, winner) = eligible
            .iter()
            .min_by_key(|&&(_, radio)| get_shortfall(&self.queues[radio]))?;
        let credit_bytes = get_shortfall(&self.queues[winner]);
        for &(_, radio) in &eligible {
            self.queues[radio].spare_deficit_bytes += credit_bytes;
        }
        self.queues[winner].spare_deficit_bytes = 0;
        self.pop_frame_at(index)
    }

    fn pop_frame_at(&mut self, index: usize) -> Option<(usize, T)> {
        let radio = self.backlogged[index];
        let queue = &mut self.queues[radio];
        let (_, frame) = queue.frames.pop_front()?;
        if queue.frames.is_empty() {
            queue.deficit_bytes = 0;
            self.backlogged.remove(index);
            self.is_first_credited &= index != 0;
        }
        Some((radio, frame))
    }
}
