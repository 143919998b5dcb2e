//! Signature checks, off the protocol thread.

use std::io;
use std::sync::mpsc::{self, SyncSender};

use firemesh_log::{Verdict, VerifyJob};

use crate::essential_thread::spawn_essential_thread;
use crate::warning::print_warning;
/// Urgent jobs have a thread of their own, so that they never wait for a long ordinary job.
pub(crate) struct Verifier {
    urgent_jobs: SyncSender<(u64, VerifyJob)>,
    ordinary_jobs: SyncSender<(u64, VerifyJob)>,
}

/// Far above what a protocol keeps outstanding. A full queue blocks the protocol thread.
const QUEUE_CAPACITY: usize = 256;
/// Gives ordinary jobs about a tenth of the scheduler weight of the protocol thread.
const ORDINARY_NICE_INCREMENT: i32 = 10;

impl Verifier {
    pub fn start(deliver: impl Fn(u64, Vec<Verdict>) + Clone + Send + 'static) -> io::Result<Self> {
        Ok(Self {
            urgent_jobs: start_thread("verify-urgent", 0, deliver.clone())?,
            ordinary_jobs: start_thread("verify", ORDINARY_NICE_INCREMENT, deliver)?,
        })
    }

    pub fn submit_job(&self, job_id: u64, job: VerifyJob, is_urgent: bool) {
        let jobs = if is_urgent {
            &self.urgent_jobs
        } else {
            &self.ordinary_jobs
        };
        jobs.send((job_id, job))
            .expect("a verifier thread runs until its queue is dropped");
    }
}

fn start_thread(
    name: &str,
    nice_increment: i32,
    deliver: impl Fn(u64, Vec<Verdict>) + Send + 'static,
) -> io::Result<SyncSender<(u64, VerifyJob)>> {
    let (sender, jobs) = mpsc::sync_channel::<(u64, VerifyJob)>(QUEUE_CAPACITY);
    spawn_essential_thread(name, move || {
        // On Linux the nice value belongs to the thread.
        if let Err(error) = rustix::process::nice(nice_increment) {
            print_warning(format_args!(
                "cannot lower the priority of signature checks: {error}"
            ));
        }
        for (job_id, job) in jobs {
            deliver(job_id, job.run());
        }
    })?;
    Ok(sender)
}
