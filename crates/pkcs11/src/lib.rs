//! An [`OutsideSigner`] for an Ed25519 key in an HSM, reached by PKCS #11. `docs/keys.md` is the guide.

use cryptoki::{
    context::{CInitializeArgs, CInitializeFlags, Pkcs11},
    error::{Error as ModuleError, RvError},
    mechanism::{
        Mechanism,
        eddsa::{EddsaParams, EddsaSignatureScheme},
    },
    object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle},
    session::{Session, UserType},
    types::AuthPin,
};
use lantern_client::{OutsideSigner, SignerError};
use lantern_protocol::{Address, Signable, Signature};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::Deref,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
};

/// The DER of 1.3.101.112, which names the curve.
const ED25519: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

/// Why an HSM cannot be used.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum Error {
    #[error("the HSM has {1} tokens labelled {0:?}, and there must be one")]
    Token(String, usize),
    #[error("the token has {1} Ed25519 keys labelled {0:?}, and there must be one")]
    Key(String, usize),
    #[error("the token already has a key labelled {0:?}, and nothing was changed")]
    KeyExists(String),
    #[error("the key labelled {0:?} is not an Ed25519 key")]
    Curve(String),
    #[error(
        "the public and the private key labelled {0:?} are no pair, so nobody could sign for that address"
    )]
    NoPair(String),
    #[error("the HSM's PIN is wrong")]
    Pin,
    #[error("cannot use the HSM: {0}")]
    Module(ModuleError),
}

impl From<ModuleError> for Error {
    fn from(error: ModuleError) -> Self {
        match error {
            ModuleError::Pkcs11(RvError::PinIncorrect, _) => Self::Pin,
            other => Self::Module(other),
        }
    }
}

/// Where a key is. None of it is secret.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Place {
    /// The HSM's PKCS #11 library.
    pub module: PathBuf,
    /// The token's label.
    pub token: String,
    /// The label of both halves of the key.
    pub label: String,
}

/// A session, which keeps its library from being started anew.
struct Login {
    session: Session,
    _module: Arc<Pkcs11>,
}

impl Deref for Login {
    type Target = Session;

    fn deref(&self) -> &Session {
        &self.session
    }
}

impl Place {
    fn log_in(&self, pin: &AuthPin) -> Result<Login, Error> {
        let module = load(&self.module)?;
        let started = module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK));
        unless_done(started, RvError::CryptokiAlreadyInitialized)?;

        let mut slots = module.get_slots_with_initialized_token()?;
        slots
            .retain(|&slot| (module.get_token_info(slot)).is_ok_and(|it| it.label() == self.token));
        let [slot] = slots[..] else {
            return Err(Error::Token(self.token.clone(), slots.len()));
        };
        let session = module.open_rw_session(slot)?;
        let login = session.login(UserType::User, Some(pin));
        unless_done(login, RvError::UserAlreadyLoggedIn)?;
        Ok(Login {
            session,
            _module: module,
        })
    }

    fn find_all(&self, session: &Session, class: ObjectClass) -> Result<Vec<ObjectHandle>, Error> {
        Ok(session.find_objects(&[
            Attribute::Class(class),
            Attribute::KeyType(KeyType::EC_EDWARDS),
            Attribute::Label(self.label.clone().into()),
        ])?)
    }

    fn find(&self, session: &Session, class: ObjectClass) -> Result<ObjectHandle, Error> {
        match &self.find_all(session, class)?[..] {
            [key] => Ok(*key),
            all => Err(Error::Key(self.label.clone(), all.len())),
        }
    }

    /// Has the HSM make a key here, which can never be read out of it.
    pub fn generate(&self, pin: &str) -> Result<(), Error> {
        use Attribute::*;
        let session = self.log_in(&AuthPin::new(pin.into()))?;
        if !self
            .find_all(&session, ObjectClass::PRIVATE_KEY)?
            .is_empty()
        {
            return Err(Error::KeyExists(self.label.clone()));
        }
        let label = Label(self.label.clone().into());
        let public = [
            Token(true),
            Verify(true),
            EcParams(ED25519.into()),
            label.clone(),
        ];
        let private = [
            Token(true),
            Private(true),
            Sign(true),
            Sensitive(true),
            Extractable(false),
            label,
        ];
        session.generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private)?;
        Ok(())
    }
}

/// A library may run threads of its own, so it stays loaded for as long as the process lives.
///
/// One that has lost its token may never look for it again. So one with no [`Login`] is stopped, for the caller to start.
fn load(path: &Path) -> Result<Arc<Pkcs11>, Error> {
    static LOADED: Mutex<BTreeMap<PathBuf, Arc<Pkcs11>>> = Mutex::new(BTreeMap::new());
    let mut loaded = LOADED.lock().unwrap_or_else(PoisonError::into_inner);
    // Two names for one file are one library.
    match loaded.entry(path.canonicalize().unwrap_or_else(|_| path.into())) {
        Entry::Vacant(entry) => Ok(entry.insert(Pkcs11::new(path)?.into()).clone()),
        Entry::Occupied(entry) => {
            if Arc::strong_count(entry.get()) == 1 {
                _ = Pkcs11::clone(entry.get()).finalize();
            }
            Ok(entry.get().clone())
        }
    }
}

fn sign(session: &Session, key: ObjectHandle, bytes: &[u8]) -> Result<Vec<u8>, ModuleError> {
    let plain = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
    session.sign(&plain, key, bytes)
}

/// A library is started, and logged in to, once for a whole process.
fn unless_done(outcome: Result<(), ModuleError>, done: RvError) -> Result<(), ModuleError> {
    match outcome {
        Err(ModuleError::Pkcs11(error, _)) if error == done => Ok(()),
        other => other,
    }
}

/// One key in an HSM. After a failure it logs in again.
pub struct Hsm {
    place: Place,
    /// Dropped once it is refused, since a few more tries would lock the token. Spares share it.
    pin: Arc<Mutex<Option<AuthPin>>>,
    address: Address,
    open: Option<(Login, ObjectHandle)>,
}

impl Hsm {
    /// Logs in, finds the key, and has it sign once: only a label ties its two halves together.
    pub fn open(place: Place, pin: &str) -> Result<Self, Error> {
        let pin = AuthPin::new(pin.into());
        let session = place.log_in(&pin)?;
        let private = place.find(&session, ObjectClass::PRIVATE_KEY)?;
        let public = place.find(&session, ObjectClass::PUBLIC_KEY)?;
        // Some makers wrap the point in a DER octet string, and others do not.
        let point = match &session.get_attributes(public, &[AttributeType::EcPoint])?[..] {
            [Attribute::EcPoint(bytes)] => (bytes.split_last_chunk())
                .and_then(|(head, point)| matches!(head, [] | [4, 32]).then_some(*point)),
            _ => None,
        };
        let address = Address(point.ok_or_else(|| Error::Curve(place.label.clone()))?);

        let trial = Signable::new("lantern/key-trial", &address.0);
        let signature = sign(&session, private, &trial.to_bytes())?.try_into();
        if !signature.is_ok_and(|it| trial.is_signed(&address, &Signature(it))) {
            return Err(Error::NoPair(place.label));
        }
        Ok(Self {
            address,
            place,
            pin: Mutex::new(Some(pin)).into(),
            open: Some((session, private)),
        })
    }

    fn reopen(&mut self) -> Result<(Login, ObjectHandle), Error> {
        let shared = || self.pin.lock().unwrap_or_else(PoisonError::into_inner);
        let pin = shared().clone().ok_or(Error::Pin)?;
        let session = self.place.log_in(&pin);
        shared().take_if(|_| matches!(session, Err(Error::Pin)));
        let session = session?;
        let key = self.place.find(&session, ObjectClass::PRIVATE_KEY)?;
        Ok((session, key))
    }
}

impl OutsideSigner for Hsm {
    fn address(&self) -> Address {
        self.address
    }

    fn sign(&mut self, bytes: &[u8]) -> Result<[u8; 64], SignerError> {
        let (session, key) = self.open.take().map_or_else(|| self.reopen(), Ok)?;
        let signature = sign(&session, key, bytes)?;
        self.open = Some((session, key));
        Ok(signature[..].try_into()?)
    }

    fn spare(&self) -> Option<Box<dyn OutsideSigner>> {
        Some(Box::new(Self {
            place: self.place.clone(),
            pin: self.pin.clone(),
            address: self.address,
            open: None,
        }))
    }
}
