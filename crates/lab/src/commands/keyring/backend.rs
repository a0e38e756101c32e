//! The process that holds the keyring, as an exchange would write it, and the lab's end of the socket to it.

use super::PATIENCE;
use crate::testnet::{HOST, Process, Usage};
use anyhow::{Context as _, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_client::{Client, Error, Keyring, Payment};
use lantern_net::NetworkFolder;
use lantern_protocol::{Address, Transfer, decode, encode};
use std::{
    ffi::OsString,
    path::{Path, PathBuf},
    process::ExitCode,
};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _, BufReader, BufWriter},
    net::{TcpListener, TcpStream},
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    time::timeout,
};

/// The arguments of the hidden command that runs it.
#[derive(Debug, clap::Args)]
pub struct Backend {
    pub(super) folder: PathBuf,
    pub(super) network: PathBuf,
    pub(super) indexer: String,
    pub(super) accounts: u32,
    pub(super) lab: String,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Order {
    Follow(Option<String>),
    Addresses(u32),
    /// Its number, the account that pays, whom, and how much.
    Pay(u64, u32, Address, u64),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Opened(u32),
    Addresses(Vec<Address>),
    Paid(u64, Transfer),
    /// The payment with this number is pending or unanswered.
    Again(u64),
    Deposited(Vec<(u32, Transfer)>, String),
    /// The keyring refused the cursor, and its deposits begin again.
    Rewound,
    Failed(String),
}

/// It, as it runs.
pub struct Running {
    process: Option<Process>,
    orders: UnboundedSender<Order>,
    answers: UnboundedReceiver<Answer>,
}

impl Backend {
    pub(super) const PASSPHRASE: &str = "the lab's passphrase";

    /// Starts it, to follow deposits from `cursor`.
    pub(super) async fn start(&self, log: &Path, cursor: Option<&str>) -> Result<Running> {
        let listener = TcpListener::bind((HOST, 0)).await?;
        let command: [OsString; _] = [
            std::env::current_exe()?.into(),
            "backend".into(),
            (&self.folder).into(),
            (&self.network).into(),
            (&self.indexer).into(),
            self.accounts.to_string().into(),
            listener.local_addr()?.to_string().into(),
        ];
        let process = Some(Process::start(&command, log)?);
        let (orders, answers) = connect(timeout(PATIENCE, listener.accept()).await??.0)?;
        _ = orders.send(Order::Follow(cursor.map(Into::into)));
        Ok(Running {
            process,
            orders,
            answers,
        })
    }

    /// Serves the lab, until that kills it.
    pub async fn run(self) -> Result<ExitCode> {
        let (answers, mut orders) = connect(TcpStream::connect(&self.lab).await?)?;
        let network = NetworkFolder::load(&self.network)?;
        let client = Client::new(network.network, &network.peers.gateways)?;
        let client = client.with_indexers(&[&self.indexer])?;
        let keyring = Keyring::open(&self.folder, client, Some(Self::PASSPHRASE))?;
        let progress = |opened| _ = answers.send(Answer::Opened(opened as u32));
        keyring.open_accounts(self.accounts, progress).await?;

        while let Some(order) = orders.recv().await {
            let (keyring, answers) = (keyring.clone(), answers.clone());
            tokio::spawn(async move {
                let answer = obey(&keyring, order, &answers).await;
                _ = answers.send(answer.unwrap_or_else(|it| Answer::Failed(it.to_string())));
            });
        }
        Ok(ExitCode::SUCCESS)
    }
}

async fn obey(
    keyring: &Keyring,
    order: Order,
    answers: &UnboundedSender<Answer>,
) -> Result<Answer, Error> {
    match order {
        Order::Addresses(count) => Ok(Answer::Addresses(keyring.addresses(0..count).await?)),
        Order::Pay(number, account, recipient, amount) => {
            // Ids in no order are the harder case for an index.
            let id = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let payment = Payment {
                recipient,
                amount,
                key: Some(format!("withdrawal-{id:016x}")),
                ..Payment::default()
            };
            match keyring.pay(account, payment).await {
                Err(Error::Pending(_) | Error::Unanswered(_)) => Ok(Answer::Again(number)),
                paid => Ok(Answer::Paid(number, paid?)),
            }
        }
        Order::Follow(cursor) => {
            let mut deposits = keyring.deposits(cursor.as_deref()).await?;
            loop {
                _ = answers.send(match deposits.next().await {
                    Ok(page) => {
                        let deposits = page.deposits.iter().map(|it| (it.account, it.transfer));
                        Answer::Deposited(deposits.collect(), page.cursor)
                    }
                    Err(Error::NoHistory(_)) => continue,
                    Err(Error::ForeignCursor) => {
                        deposits = keyring.deposits(None).await?;
                        Answer::Rewound
                    }
                    Err(error) => return Err(error),
                });
            }
        }
    }
}

impl Running {
    pub fn ask(&self, order: Order) {
        _ = self.orders.send(order);
    }

    /// Cancelling this loses nothing.
    pub async fn next(&mut self) -> Result<Answer> {
        let answer = timeout(PATIENCE, self.answers.recv()).await;
        (answer.context("the keyring has gone silent")?)
            .context("the keyring has ended; see its log")
    }

    pub async fn addresses(&mut self, count: u32) -> Result<Vec<Address>> {
        self.ask(Order::Addresses(count));
        loop {
            match self.next().await? {
                Answer::Addresses(addresses) => return Ok(addresses),
                Answer::Opened(opened) if opened % (1 << 17) == 0 => eprintln!("{opened} are open"),
                Answer::Failed(why) => bail!(why),
                _ => {}
            }
        }
    }

    /// Kills it, as `kill -9` does, and returns the most memory that it held.
    pub fn kill(&mut self) -> u64 {
        let usage = (self.process.take()).and_then(|process| Usage::of(process.id()));
        usage.unwrap_or_default().peak_rss
    }
}

/// Messages over `socket`, each after its length.
fn connect<Out, In>(socket: TcpStream) -> Result<(UnboundedSender<Out>, UnboundedReceiver<In>)>
where
    Out: BorshSerialize + Send + 'static,
    In: BorshDeserialize + Send + 'static,
{
    socket.set_nodelay(true)?;
    let (reader, writer) = socket.into_split();
    let (mut reader, mut writer) = (BufReader::new(reader), BufWriter::new(writer));
    let ((send, mut outgoing), (incoming, receive)) =
        (unbounded_channel::<Out>(), unbounded_channel());
    tokio::spawn(async move {
        while let Some(bytes) = outgoing.recv().await.as_ref().map(encode) {
            writer.write_u32(bytes.len() as u32).await?;
            writer.write_all(&bytes).await?;
            if outgoing.is_empty() {
                writer.flush().await?;
            }
        }
        anyhow::Ok(())
    });
    tokio::spawn(async move {
        while let Ok(length) = reader.read_u32().await {
            let mut bytes = vec![0; length as usize];
            reader.read_exact(&mut bytes).await?;
            _ = incoming.send(decode(&bytes)?);
        }
        anyhow::Ok(())
    });
    Ok((send, receive))
}
