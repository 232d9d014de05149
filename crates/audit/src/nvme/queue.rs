//! One NVMe/TCP queue: a socket, its PDUs and its commands in flight.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpSocket;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{Notify, Semaphore, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::{read_u16, read_u32};

const CAPSULE_COMMAND: u8 = 4;
const CAPSULE_RESPONSE: u8 = 5;
const HOST_TO_CONTROLLER_DATA: u8 = 6;
const CONTROLLER_TO_HOST_DATA: u8 = 7;
const READY_TO_TRANSFER: u8 = 9;
const LAST_PDU_FLAG: u8 = 4;
const SUCCESS_FLAG: u8 = 8;
const MAX_PDU_LENGTH: usize = 16 << 20;

#[derive(Clone, Default)]
pub struct Command {
    pub opcode: u8,
    /// The NSID, or the command type of a fabrics command.
    pub nsid: u32,
    /// Command dwords 10 to 12.
    pub dwords: [u32; 3],
    pub write_data: Rc<Vec<u8>>,
    pub read_length: usize,
}

pub struct Completion {
    /// The status code type and the status code.
    pub status: u16,
    pub do_not_retry: bool,
    pub result: u32,
    pub data: Vec<u8>,
}

struct PendingCommand {
    command: Command,
    sent_at: Instant,
    received_data: Vec<u8>,
    sender: oneshot::Sender<Completion>,
}

pub struct Queue {
    in_capsule_limit: usize,
    max_data_length: usize,
    slots: Semaphore,
    next_command_id: Cell<u16>,
    pending: RefCell<HashMap<u16, PendingCommand>>,
    output: RefCell<Vec<u8>>,
    output_ready: Notify,
    held_until: Cell<Option<Instant>>,
    is_closed: watch::Sender<bool>,
}

impl Queue {
    pub async fn connect(
        source: IpAddr,
        endpoint: SocketAddr,
        depth: usize,
        in_capsule_limit: usize,
    ) -> Result<Rc<Self>> {
        let socket = TcpSocket::new_v4()?;
        socket.bind(SocketAddr::new(source, 0))?;
        let mut stream = socket.connect(endpoint).await?;
        stream.set_nodelay(true)?;
        let mut handshake = [0; 128];
        (handshake[2], handshake[4]) = (128, 128);
        stream.write_all(&handshake).await?;
        stream.read_exact(&mut handshake).await?;
        let max_data_length = read_u32(&handshake, 12) as usize;
        ensure!(handshake[0] == 1 && max_data_length >= 4096, "invalid ICResp {:?}", &handshake[..16]);
        let queue = Rc::new(Self {
            in_capsule_limit,
            max_data_length,
            slots: Semaphore::new(depth),
            next_command_id: Cell::new(0),
            pending: RefCell::default(),
            output: RefCell::default(),
            output_ready: Notify::new(),
            held_until: Cell::new(None),
            is_closed: watch::Sender::new(false),
        });
        let (reader, writer) = stream.into_split();
        tokio::task::spawn_local(queue.clone().run_socket(reader, writer));
        Ok(queue)
    }

    /// Fails if the queue closes first. The command may still execute then.
    pub async fn execute(&self, command: Command) -> Result<Completion> {
        let _slot = self.slots.acquire().await?;
        ensure!(!*self.is_closed.borrow(), "the queue is closed");
        let mut command_id = self.next_command_id.get();
        while command_id == u16::MAX || self.pending.borrow().contains_key(&command_id) {
            command_id = command_id.wrapping_add(1);
        }
        self.next_command_id.set(command_id + 1);

        let write_length = command.write_data.len();
        let is_in_capsule = write_length > 0 && write_length <= self.in_capsule_limit;
        let mut entry = [0; 64];
        (entry[0], entry[1]) = (command.opcode, 0x40);
        entry[2..4].copy_from_slice(&command_id.to_le_bytes());
        entry[4..8].copy_from_slice(&command.nsid.to_le_bytes());
        entry[32..36].copy_from_slice(&((write_length + command.read_length) as u32).to_le_bytes());
        entry[39] = if is_in_capsule { 0x01 } else { 0x5A };
        entry[40..52].copy_from_slice(command.dwords.map(u32::to_le_bytes).as_flattened());
        self.send_pdu(CAPSULE_COMMAND, 0, &entry, if is_in_capsule { &command.write_data } else { &[] });

        let (sender, receiver) = oneshot::channel();
        let pending = PendingCommand { command, sent_at: Instant::now(), received_data: Vec::new(), sender };
        self.pending.borrow_mut().insert(command_id, pending);
        Ok(receiver.await?)
    }

    pub fn has_command_older_than(&self, age: Duration) -> bool {
        self.pending.borrow().values().any(|pending| pending.sent_at.elapsed() > age)
    }

    /// Delays all output until `deadline`, the end of the stream included, as a silent network does.
    pub fn hold_output(&self, deadline: Instant) {
        self.held_until.set(Some(deadline));
    }

    pub fn close(&self) {
        self.is_closed.send_replace(true);
        self.slots.close();
        self.pending.borrow_mut().clear();
    }

    pub async fn wait_until_closed(&self) {
        let _ = self.is_closed.subscribe().wait_for(|&is_closed| is_closed).await;
    }

    fn send_pdu(&self, pdu_type: u8, flags: u8, header: &[u8], data: &[u8]) {
        let header_length = 8 + header.len() as u8;
        let mut output = self.output.borrow_mut();
        output.extend([pdu_type, flags, header_length, if data.is_empty() { 0 } else { header_length }]);
        output.extend((u32::from(header_length) + data.len() as u32).to_le_bytes());
        output.extend_from_slice(header);
        output.extend_from_slice(data);
        self.output_ready.notify_one();
    }

    async fn run_socket(self: Rc<Self>, reader: OwnedReadHalf, writer: OwnedWriteHalf) {
        let wait_for_shutdown = async {
            self.wait_until_closed().await;
            if let Some(deadline) = self.held_until.get() {
                // The target needs time to read the released bytes before the socket is reset.
                sleep_until(deadline).await;
                sleep(Duration::from_millis(500)).await;
            }
        };
        tokio::select! {
            Err(error) = self.receive_pdus(reader) => if !error.is::<std::io::Error>() {
                crate::report::add_violation("nvme-protocol", format!("{error:#}"));
            },
            _ = self.write_output(writer) => {}
            _ = wait_for_shutdown => {}
        }
        self.close();
    }

    async fn write_output(&self, mut writer: OwnedWriteHalf) -> Result<()> {
        let mut buffer = Vec::new();
        loop {
            self.output_ready.notified().await;
            if let Some(deadline) = self.held_until.get() {
                sleep_until(deadline).await;
            }
            std::mem::swap(&mut buffer, &mut *self.output.borrow_mut());
            writer.write_all(&buffer).await?;
            buffer.clear();
        }
    }

    async fn receive_pdus(&self, reader: OwnedReadHalf) -> Result<()> {
        let mut reader = BufReader::with_capacity(256 << 10, reader);
        let mut buffer = vec![0; 24];
        loop {
            reader.read_exact(&mut buffer[..8]).await?;
            let length = read_u32(&buffer, 4) as usize;
            ensure!((24..=MAX_PDU_LENGTH).contains(&length), "invalid PDU length {length}");
            buffer.resize(buffer.len().max(length), 0);
            reader.read_exact(&mut buffer[8..length]).await?;
            if !*self.is_closed.borrow() {
                self.handle_pdu(&buffer[..length])?;
            }
        }
    }

    fn handle_pdu(&self, pdu: &[u8]) -> Result<()> {
        let pdu_type = pdu[0];
        if ![CAPSULE_RESPONSE, CONTROLLER_TO_HOST_DATA, READY_TO_TRANSFER].contains(&pdu_type) {
            bail!("unexpected PDU {:?}", &pdu[..24]);
        }
        let command_id = read_u16(pdu, if pdu_type == CAPSULE_RESPONSE { 20 } else { 8 });
        let mut commands = self.pending.borrow_mut();
        let pending =
            commands.get_mut(&command_id).with_context(|| format!("unknown command ID {command_id}"))?;
        let (result, status_field) = match pdu_type {
            READY_TO_TRANSFER => return self.send_requested_data(pdu, &pending.command.write_data),
            CONTROLLER_TO_HOST_DATA => {
                pending
                    .received_data
                    .extend_from_slice(pdu.get(usize::from(pdu[3])..).context("invalid PDO")?);
                if pdu[1] & SUCCESS_FLAG == 0 {
                    return Ok(());
                }
                (0, 0)
            }
            _ => (read_u32(pdu, 8), read_u16(pdu, 22)),
        };
        let pending = commands.remove(&command_id).expect("the command was found above");
        let (status, data) = (status_field >> 1 & 0x7FF, pending.received_data);
        let expected_length = pending.command.read_length;
        ensure!(
            status != 0 || data.len() == expected_length,
            "got {} of {expected_length} bytes",
            data.len()
        );
        let _ =
            pending.sender.send(Completion { status, do_not_retry: status_field >> 15 == 1, result, data });
        Ok(())
    }

    fn send_requested_data(&self, request: &[u8], write_data: &[u8]) -> Result<()> {
        let mut offset = read_u32(request, 12) as usize;
        let end = offset + read_u32(request, 16) as usize;
        for chunk in
            write_data.get(offset..end).context("an R2T exceeds its write")?.chunks(self.max_data_length)
        {
            let header = [read_u32(request, 8), offset as u32, chunk.len() as u32, 0].map(u32::to_le_bytes);
            offset += chunk.len();
            let flags = if offset == end { LAST_PDU_FLAG } else { 0 };
            self.send_pdu(HOST_TO_CONTROLLER_DATA, flags, header.as_flattened(), chunk);
        }
        Ok(())
    }
}
