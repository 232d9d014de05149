//! Lets a second thread continue the work of one that has blocked in a system call.
//!
//! The running thread lends its state for the duration of the call. The standby looks at intervals, so that a call
//! which returns at once wakes no thread. After a takeover, the blocked thread becomes the standby when it returns.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// A blocked call delays the work by one to two of these.
const CHECK_INTERVAL: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// The standby thread has not started, or has not returned from the call in which it blocked.
    Absent,
    Watching,
    /// The standby thread has no timeout, because there was no loan in its last interval.
    Parked,
}

struct State<Work> {
    lent_work: Option<Work>,
    loan_count: u64,
    role: Role,
    is_closed: bool,
}

pub(super) struct Standby<Work> {
    state: Mutex<State<Work>>,
    condition: Condvar,
}

impl<Work> Standby<Work> {
    pub fn new() -> Self {
        let state = State { lent_work: None, loan_count: 0, role: Role::Absent, is_closed: false };
        Self { state: Mutex::new(state), condition: Condvar::new() }
    }

    /// Whether a thread would take over. For the running thread, it stays true until `lend_during` returns `None`.
    pub fn is_present(&self) -> bool {
        self.state.lock().role != Role::Absent
    }

    /// Returns `work` after `call`, unless the standby has taken it.
    pub fn lend_during(&self, work: Work, call: impl FnOnce()) -> Option<Work> {
        let mut state = self.state.lock();
        assert!(state.role != Role::Absent, "no standby is present");
        (state.lent_work, state.loan_count) = (Some(work), state.loan_count + 1);
        let was_parked = std::mem::replace(&mut state.role, Role::Watching) == Role::Parked;
        drop(state);
        if was_parked {
            self.condition.notify_one();
        }
        call();
        self.state.lock().lent_work.take()
    }

    /// Returns the work once a call has blocked, or `None` after `close`.
    pub fn wait_for_takeover(&self) -> Option<Work> {
        let mut state = self.state.lock();
        while !state.is_closed {
            let loan_count = state.loan_count;
            state.role = Role::Watching;
            self.condition.wait_for(&mut state, CHECK_INTERVAL);
            if state.loan_count != loan_count || state.is_closed {
                continue;
            }
            if let Some(work) = state.lent_work.take() {
                state.role = Role::Absent;
                return Some(work);
            }
            state.role = Role::Parked;
            self.condition.wait(&mut state);
        }
        None
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.condition.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait_for_role(standby: &Standby<u32>, role: Role) {
        while standby.state.lock().role != role {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    #[test]
    fn parked_standby_takes_the_work_of_each_blocked_call() {
        let standby = Standby::new();
        for work in 0..3 {
            assert!(!standby.is_present());
            std::thread::scope(|scope| {
                let thread = scope.spawn(|| standby.wait_for_takeover());
                wait_for_role(&standby, Role::Parked);
                let returned_work =
                    standby.lend_during(work, || assert_eq!(thread.join().unwrap(), Some(work)));
                assert_eq!(returned_work, None);
            });
        }
    }

    #[test]
    fn closing_ends_the_wait() {
        let standby = Standby::new();
        std::thread::scope(|scope| {
            let thread = scope.spawn(|| standby.wait_for_takeover());
            wait_for_role(&standby, Role::Parked);
            standby.close();
            assert_eq!(thread.join().unwrap(), None);
        });
    }
}
