//! Ordered message batches to a shard. A sender makes a system call only if the shard is blocked.

use std::sync::atomic::{AtomicU8, Ordering};

use parking_lot::{Mutex, MutexGuard};

const RUNNING: u8 = 0;
const NOTIFIED: u8 = 1;
const BLOCKED: u8 = 2;

pub(crate) struct Mailbox<Message> {
    messages: Mutex<Vec<Message>>,
    state: AtomicU8,
    waker: mio::Waker,
}

impl<Message> Mailbox<Message> {
    pub fn new(waker: mio::Waker) -> Self {
        Self { messages: Mutex::default(), state: AtomicU8::new(NOTIFIED), waker }
    }

    pub fn send(&self, message: Message) {
        self.lock_messages().push(message);
        self.notify();
    }

    /// Moves all of `batch` to the mailbox.
    pub fn send_batch(&self, batch: &mut Vec<Message>) {
        self.lock_messages().append(batch);
        self.notify();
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
        mailboxes.for_each(Self::notify);
    }

    /// Makes the receiver run at least one more loop iteration.
    pub fn notify(&self) {
        if self.state.swap(NOTIFIED, Ordering::AcqRel) == BLOCKED {
            self.waker.wake().expect("a write to an open eventfd succeeds");
        }
    }

    pub fn is_notified(&self) -> bool {
        self.state.load(Ordering::Relaxed) == NOTIFIED
    }

    /// Returns whether the receiver may block, which it may not if a notification is pending.
    pub fn prepare_to_block(&self) -> bool {
        self.state.compare_exchange(RUNNING, BLOCKED, Ordering::AcqRel, Ordering::Acquire) != Err(NOTIFIED)
    }

    /// Clears the notification and swaps the messages into the empty `batch`.
    pub fn receive_batch(&self, batch: &mut Vec<Message>) {
        if self.state.swap(RUNNING, Ordering::AcqRel) == NOTIFIED {
            std::mem::swap(&mut *self.lock_messages(), batch);
        }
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
    fn receiver_that_blocks_between_messages_gets_all_in_order() {
        const MESSAGE_COUNT: u32 = 50_000;
        let mut poll = mio::Poll::new().unwrap();
        let mailbox = Mailbox::new(mio::Waker::new(poll.registry(), mio::Token(0)).unwrap());
        std::thread::scope(|scope| {
            scope.spawn(|| (0..MESSAGE_COUNT).for_each(|index| mailbox.send(index)));
            let (mut events, mut batch, mut received) = (mio::Events::with_capacity(1), vec![], vec![]);
            while received.len() < MESSAGE_COUNT as usize {
                if mailbox.prepare_to_block() {
                    poll.poll(&mut events, Some(Duration::from_secs(30))).unwrap();
                    assert!(!events.is_empty(), "a notification was lost");
                }
                mailbox.receive_batch(&mut batch);
                received.append(&mut batch);
            }
            assert!(received.into_iter().eq(0..MESSAGE_COUNT));
        });
    }
}
