//! Ordered message batches to a shard. A sender makes a system call only if the shard's thread is blocked.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicUsize};

use parking_lot::{Mutex, MutexGuard};

const RUNNING: u8 = 0;
const NOTIFIED: u8 = 1;
const BLOCKED: u8 = 2;

const HAS_MESSAGES: u8 = 1;
const IS_RUN_REQUESTED: u8 = 2;

/// Wakes one thread. Aligned so that threads share no cache line.
#[repr(align(128))]
pub(super) struct ThreadSignal {
    state: AtomicU8,
    waker: mio::Waker,
}

impl ThreadSignal {
    pub fn new(waker: mio::Waker) -> Self {
        Self { state: AtomicU8::new(NOTIFIED), waker }
    }

    /// Makes the thread look at its mailboxes at least once more.
    pub fn notify(&self) {
        if self.state.swap(NOTIFIED, SeqCst) == BLOCKED {
            self.waker.wake().expect("a write to an open eventfd succeeds");
        }
    }

    pub fn is_notified(&self) -> bool {
        self.state.load(SeqCst) == NOTIFIED
    }

    /// Returns whether the thread may block, which it may not if a notification is pending.
    pub fn prepare_to_block(&self) -> bool {
        self.state.compare_exchange(RUNNING, BLOCKED, SeqCst, SeqCst) != Err(NOTIFIED)
    }

    /// Clears the notification, and returns whether there was one. The thread must look at its mailboxes afterwards.
    pub fn take_notification(&self) -> bool {
        self.state.swap(RUNNING, SeqCst) == NOTIFIED
    }
}

/// Aligned so that shards share no cache line.
#[repr(align(128))]
pub(crate) struct Mailbox<Message> {
    messages: Mutex<Vec<Message>>,
    /// Has `HAS_MESSAGES` and `IS_RUN_REQUESTED`.
    flags: AtomicU8,
    signals: Arc<[ThreadSignal]>,
    thread_index: AtomicUsize,
}

impl<Message> Mailbox<Message> {
    pub(super) fn new(signals: Arc<[ThreadSignal]>) -> Self {
        Self { messages: Mutex::default(), flags: IS_RUN_REQUESTED.into(), signals, thread_index: 0.into() }
    }

    pub fn send(&self, message: Message) {
        self.lock_messages().push(message);
        self.set_flag(HAS_MESSAGES);
    }

    /// Moves all of `batch` to the mailbox.
    pub fn send_batch(&self, batch: &mut Vec<Message>) {
        self.lock_messages().append(batch);
        self.set_flag(HAS_MESSAGES);
    }

    /// Adds a message to every mailbox atomically: nothing that one receiver sends in response can
    /// overtake the message to another.
    pub fn broadcast<'a>(mailboxes: impl Iterator<Item = &'a Self> + Clone, create: impl Fn() -> Message)
    where
        Message: 'a,
    {
        let mut guards: Vec<_> = mailboxes.clone().map(Self::lock_messages).collect();
        guards.iter_mut().for_each(|messages| messages.push(create()));
        drop(guards);
        mailboxes.for_each(|mailbox| mailbox.set_flag(HAS_MESSAGES));
    }

    /// Makes the receiver run all its state machines at least once more.
    pub fn notify(&self) {
        self.set_flag(IS_RUN_REQUESTED);
    }

    fn set_flag(&self, flag: u8) {
        self.flags.fetch_or(flag, SeqCst);
        self.signals[self.thread_index.load(SeqCst)].notify();
    }

    pub fn is_notified(&self) -> bool {
        self.flags.load(SeqCst) != 0
    }

    /// Directs notifications to `thread_index`, including one that has just gone to the previous thread.
    pub fn set_thread(&self, thread_index: usize) {
        self.thread_index.store(thread_index, SeqCst);
        self.notify();
    }

    /// Swaps the messages into the empty `batch`, and returns whether `notify` has been called since the last call.
    pub fn receive_batch(&self, batch: &mut Vec<Message>) -> bool {
        let flags = if self.is_notified() { self.flags.swap(0, SeqCst) } else { 0 };
        if flags & HAS_MESSAGES != 0 {
            std::mem::swap(&mut *self.lock_messages(), batch);
        }
        flags & IS_RUN_REQUESTED != 0
    }

    fn lock_messages(&self) -> MutexGuard<'_, Vec<Message>> {
        self.messages.lock()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn receiver_that_blocks_and_changes_threads_between_messages_gets_all_in_order() {
        const MESSAGE_COUNT: u32 = 50_000;
        let mut polls = [(); 2].map(|()| mio::Poll::new().unwrap());
        let create_signal =
            |poll: &mio::Poll| ThreadSignal::new(mio::Waker::new(poll.registry(), mio::Token(0)).unwrap());
        let signals: Arc<[_]> = polls.iter().map(create_signal).collect();
        let mailbox = Mailbox::new(signals.clone());
        std::thread::scope(|scope| {
            scope.spawn(|| (0..MESSAGE_COUNT).for_each(|index| mailbox.send(index)));
            let (mut events, mut batch, mut received) = (mio::Events::with_capacity(1), vec![], vec![]);
            for step in 0.. {
                let thread_index = step / 5 % 2;
                if step % 5 == 0 {
                    mailbox.set_thread(thread_index);
                }
                if signals[thread_index].prepare_to_block() {
                    polls[thread_index].poll(&mut events, Some(Duration::from_secs(30))).unwrap();
                    assert!(!events.is_empty(), "a notification was lost");
                }
                signals[thread_index].take_notification();
                mailbox.receive_batch(&mut batch);
                received.append(&mut batch);
                if received.len() == MESSAGE_COUNT as usize {
                    break;
                }
            }
            assert!(received.into_iter().eq(0..MESSAGE_COUNT));
        });
    }
}
