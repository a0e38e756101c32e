//! A key that is at hand, or one that stays in an HSM or a keystore.
//!
//! A key at hand signs inside the transaction that stores the transfer, so a rollback unmakes the signature. An outside
//! signer may sign and then fail, or answer an hour late, and no rollback reaches it. So its transfer is stored *with a
//! blank signature*, which takes the slot just as a signed one does, and the signer is asked only when that is to be sent.
//! It may be asked again, and answer differently: a signature is no part of a transfer's id.

use super::{
    Wallet,
    pending::held,
    sealer::{Sealer, appointment, is_genuine},
};
use crate::Error;
use lantern_protocol::{
    Address, Digest, MAX_RUN, Network, SecretKey, Signable, Signature, SignedTransfer, Transfer,
};
use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    sync::{Mutex, OnceCell, mpsc},
    time::timeout,
};

/// Why an [`OutsideSigner`] gave no signature.
pub type SignerError = Box<dyn std::error::Error + Send + Sync>;

/// Signs with a key that the wallet never sees. Give one to [`Wallet::with_signer`].
pub trait OutsideSigner: Send + 'static {
    /// The Ed25519 public key.
    fn address(&self) -> Address;

    /// Signs `bytes` with plain Ed25519. It is called on a thread of its own, one call at a time, and may block.
    fn sign(&mut self, bytes: &[u8]) -> Result<[u8; 64], SignerError>;

    /// Another signer for the same key, which takes over if a call to this one hangs. Making it must not block.
    fn spare(&self) -> Option<Box<dyn OutsideSigner>> {
        None
    }
}

pub(super) enum Key {
    AtHand(Box<SecretKey>),
    /// Also the openings, refunds and call-offs that the rules have given in this process.
    Outside(
        Mutex<Signers>,
        OnceCell<Arc<Sealer>>,
        std::sync::Mutex<HashSet<Transfer>>,
    ),
}

impl From<SecretKey> for Key {
    fn from(key: SecretKey) -> Self {
        Self::AtHand(key.into())
    }
}

impl Key {
    /// `transfer`, as it is to be stored.
    pub fn to_store(&self, network: &Network, transfer: Transfer) -> SignedTransfer {
        match self {
            Self::AtHand(key) => transfer.sign(network, key),
            Self::Outside(..) => transfer.unsigned(),
        }
    }

    /// As [`Self::to_store`], for an opening, a refund or a call-off. That is sealed only when it is to be sent.
    pub fn decide(&self, network: &Network, transfer: Transfer) -> SignedTransfer {
        if let Self::Outside(.., decided) = self {
            decided.lock().expect("no holder panics").insert(transfer);
        }
        self.to_store(network, transfer)
    }

    /// Whether this has [decided](Self::decide) on `transfer`, and left it blank.
    pub fn has_decided(&self, transfer: &Transfer) -> bool {
        matches!(self, Self::Outside(.., decided) if decided.lock().expect("no holder panics").contains(transfer))
    }

    /// What seals blank rows, if this stores any.
    pub async fn sealer(&self, wait: impl Fn() -> Duration) -> Result<Option<Arc<Sealer>>, Error> {
        let Self::Outside(_, sealer, _) = self else {
            return Ok(None);
        };
        let appoint = || async {
            let key = SecretKey::from_seed(&lantern_protocol::entropy::fresh());
            let signed = self.sign(vec![appointment(key.address())], wait).await;
            signed.map(|signed| {
                Arc::new(Sealer {
                    key,
                    appointment: signed[0],
                })
            })
        };
        Ok(Some(
            sealer
                .get_or_try_init(appoint)
                .await
                .map_err(Error::Signer)?
                .clone(),
        ))
    }

    /// A checked signature on each of `all`. An outside signer has `wait()` for each.
    async fn sign(
        &self,
        all: Vec<Signable>,
        wait: impl Fn() -> Duration,
    ) -> Result<Vec<Signature>, SignerError> {
        let signers = match self {
            Self::AtHand(key) => return Ok(all.iter().map(|it| it.sign(key)).collect()),
            Self::Outside(signers, ..) => signers,
        };
        let late = |_| "it has not answered in time";
        let current = signers.lock().await.current.clone();
        let turn = timeout(wait(), current.clone().lock_owned()).await;
        if turn.is_err() {
            signers.lock().await.replace(&current);
        }
        let mut outside = turn.map_err(late)?;

        let (count, (answer, mut answers)) = (all.len(), mpsc::unbounded_channel());
        // A runtime would wait for one of its own threads before it let the process end.
        std::thread::Builder::new().spawn(move || {
            outside.make_room(&all);
            for signable in all {
                let signature = outside.sign(signable);
                let has_failed = signature.is_err();
                if answer.send(signature).is_err() || has_failed {
                    break;
                }
            }
        })?;

        let mut signatures = Vec::with_capacity(count);
        while signatures.len() < count {
            let answer = timeout(wait(), answers.recv()).await.map_err(late)?;
            signatures.push(answer.ok_or("it panicked")??);
        }
        Ok(signatures)
    }
}

pub(super) struct Signers {
    address: Address,
    current: Arc<Mutex<Outside>>,
    spare: Option<Box<dyn OutsideSigner>>,
}

impl Signers {
    fn new(signer: Box<dyn OutsideSigner>, address: Address) -> Self {
        let (spare, made) = (signer.spare(), HashMap::new());
        let current = Mutex::new(Outside {
            signer,
            address,
            made,
        })
        .into();
        Self {
            address,
            current,
            spare,
        }
    }

    /// Gives up a signer that was `busy` for all of a later call's time.
    fn replace(&mut self, busy: &Arc<Mutex<Outside>>) {
        if let Some(spare) = self.spare.take_if(|_| Arc::ptr_eq(busy, &self.current)) {
            *self = Self::new(spare, self.address);
        }
    }
}

struct Outside {
    signer: Box<dyn OutsideSigner>,
    address: Address,
    /// Its latest signatures, late ones too. So each try at a run gets further, and nobody is prompted twice.
    made: HashMap<Signable, Signature>,
}

impl Outside {
    fn make_room(&mut self, wanted: &[Signable]) {
        if self.made.len() > MAX_RUN {
            let wanted: HashSet<_> = wanted.iter().collect();
            self.made.retain(|made, _| wanted.contains(made));
        }
    }

    fn sign(&mut self, signable: Signable) -> Result<Signature, SignerError> {
        if let Some(signature) = self.made.get(&signable) {
            return Ok(*signature);
        }
        let signature = Signature(self.signer.sign(&signable.to_bytes())?);
        if !signable.is_signed(&self.address, &signature) {
            return Err("its signature is wrong".into());
        }
        self.made.insert(signable, signature);
        Ok(signature)
    }
}

impl Wallet {
    /// This wallet, with `signer` in place of its key. See [`KeyFile::create_outside`](super::KeyFile::create_outside).
    ///
    /// If the signer fails or is late, the payment is [pending](Error::Pending), as if the network had been down.
    pub fn with_signer(self, signer: impl OutsideSigner) -> Result<Self, Error> {
        let address = signer.address();
        if address != self.address() {
            let why = format!("it has the key of another account, {address}");
            return Err(Error::Signer(why.into()));
        }
        let signers = Signers::new(Box::new(signer), address);
        Ok(Self {
            key: Some(Key::Outside(signers.into(), OnceCell::new(), Default::default()).into()),
            ..self
        })
    }

    /// Readies `transfer` to be stored, checks nothing and remembers nothing. **The caller takes over the outbox's duty:**
    /// to store the result before anyone sees it, and never to sign anything else for its slot. With an outside signer the
    /// signature is blank, and [`Self::fill_signatures`] gives it once that is done.
    pub fn sign_unrecorded(&self, transfer: Transfer) -> Result<SignedTransfer, Error> {
        let key = self.key.as_ref().ok_or(Error::Locked)?;
        Ok(key.to_store(self.client.network(), transfer))
    }

    /// These transfers, with each blank signature filled in. **They must be stored durably already.**
    pub async fn fill_signatures(
        &self,
        stored: &[SignedTransfer],
    ) -> Result<Vec<SignedTransfer>, Error> {
        let mut run = stored.to_vec();
        let blanks: Vec<_> = run.iter_mut().filter(|it| it.is_blank()).collect();
        if blanks.is_empty() {
            return Ok(run);
        }
        let Some(key) = &self.key else {
            self.has_missed_key.store(true, Relaxed);
            return Err(held("it needs its signer".into()));
        };

        let network = self.client.network();
        let all = Vec::from_iter(blanks.iter().map(|it| it.transfer.signable(network)));
        let signatures = key.sign(all, || self.client.time_left()).await;
        let signatures = signatures.map_err(|why| held(Error::Signer(why).to_string()))?;
        for (blank, signature) in blanks.into_iter().zip(signatures) {
            blank.signature = signature;
        }
        Ok(run)
    }

    /// The same, for rows of the outbox. No passphrase guards that, so nothing is signed only for being found there.
    pub(super) async fn ready_to_send(
        &self,
        rows: &[SignedTransfer],
    ) -> Result<Vec<SignedTransfer>, Error> {
        if !self.is_locked()
            && let Some(blank) = rows.get(self.count_genuine(rows).await?)
        {
            return Err(held(self.why_unsealed(&blank.transfer)));
        }
        self.fill_signatures(rows).await
    }

    /// How many of `rows` come before the first that someone without the key may have written.
    pub(super) async fn count_genuine(&self, rows: &[SignedTransfer]) -> Result<usize, Error> {
        let signed = rows.iter().take_while(|row| !row.is_blank()).count();
        if signed == rows.len() || matches!(self.key.as_deref(), Some(Key::AtHand(_))) {
            return Ok(signed);
        }
        let (rows, network) = (rows.to_vec(), self.client.network().clone());
        self.transact(move |books| {
            for (index, row) in rows.iter().enumerate() {
                if !is_genuine(&books, &network, row)? {
                    return Ok(index);
                }
            }
            Ok(rows.len())
        })
        .await
    }

    /// A secret for `purpose`, which only this wallet's key gives, and always gives. It is the hash of a signature, so
    /// with a signer whose signatures vary it is [`Error::Unrepeatable`].
    pub async fn secret_for(&self, purpose: &str) -> Result<Digest, Error> {
        let key = self.key.as_ref().ok_or(Error::Locked)?;
        let signable = Signable::new("lantern/wallet-secret", purpose.as_bytes());
        let mut signatures = Vec::new();
        for _ in 0..2 {
            let signing = key.sign(vec![signable.clone()], || self.client.time_left());
            signatures.extend(signing.await.map_err(Error::Signer)?);
            if let Key::Outside(signers, ..) = &**key {
                let outside = signers.lock().await.current.clone();
                outside.lock().await.made.remove(&signable);
            }
        }
        match signatures[0] == signatures[1] {
            true => Ok(Digest::of(&[&signatures[0].0])),
            false => Err(Error::Unrepeatable),
        }
    }
}
