//! Who a holder is: one key that signs its messages, and one to which others encrypt secrets, by HPKE (RFC 9180).

use crate::{Error, require};
use hpke::{
    Deserializable, Kem as _, OpModeR, OpModeS, Serializable as _, aead::ChaCha20Poly1305 as Aead,
    kdf::HkdfSha256 as Kdf, kem::X25519HkdfSha256 as Kem,
};
use lantern_protocol::{Address, Digest, SecretKey, Signable, Signature};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use zeroize::Zeroizing;

/// A holder's place in the list of cards.
pub(crate) type Seat = u16;

/// What a holder shows the others. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Card {
    /// What people call the holder.
    pub name: String,
    pub(crate) key: Address,
    #[serde(with = "hex")]
    inbox: [u8; 32],
}

/// A secret for one holder.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Envelope {
    #[serde(with = "hex")]
    key: [u8; 32],
    #[serde(with = "hex")]
    ciphertext: Vec<u8>,
}

/// A message, with its author's signature on it and on a context that the reader must know.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Signed<T> {
    pub body: T,
    signature: Signature,
}

/// One round's messages, by their authors.
pub(crate) type Round<T> = BTreeMap<Seat, Signed<T>>;

/// The secret behind a card.
#[derive(Serialize, Deserialize)]
pub(crate) struct Identity {
    name: String,
    seed: Zeroizing<[u8; 32]>,
    inbox_seed: Zeroizing<[u8; 32]>,
}

pub(crate) fn to_json(value: &impl Serialize) -> Zeroizing<Vec<u8>> {
    Zeroizing::new(serde_json::to_vec(value).expect("no point here is the identity"))
}

pub(crate) fn digest(value: &impl Serialize) -> Digest {
    Digest::of(&[&to_json(value)])
}

fn signable(context: Digest, body: &impl Serialize) -> Signable {
    Signable::new("lantern/holder", &digest(&(context, body)).0)
}

/// Checks that each message of `round` is from the holder in its seat.
pub(crate) fn verify<T: Serialize>(
    round: &Round<T>,
    holders: &[Card],
    context: Digest,
) -> Result<(), Error> {
    for (&seat, Signed { body, signature }) in round {
        let card = holders.get(usize::from(seat));
        let card = card.ok_or(Error::Refused("the file has a message from no holder"))?;
        if !signable(context, body).is_signed(&card.key, signature) {
            return Err(Error::Altered(card.name.clone()));
        }
    }
    Ok(())
}

impl Card {
    /// A name is shown beside what is signed, so it must not be able to redraw the screen.
    pub(crate) fn check(&self) -> Result<(), Error> {
        let is_plain = |it: char| it.is_alphanumeric() || " .-'".contains(it);
        require(
            (1..=64).contains(&self.name.chars().count()) && self.name.chars().all(is_plain),
            "a holder's name is up to 64 letters, digits, spaces, dots, hyphens and apostrophes",
        )?;
        require(!self.key.is_weak(), "anyone can sign for a card's key")
    }

    /// Whether the two may be one person's.
    pub(crate) fn resembles(&self, other: &Self) -> bool {
        self.name == other.name || self.key == other.key || self.inbox == other.inbox
    }

    pub(crate) fn encrypt(
        &self,
        context: Digest,
        secret: &impl Serialize,
    ) -> Result<Envelope, Error> {
        let sealed = Deserializable::from_bytes(&self.inbox).and_then(|inbox| {
            hpke::single_shot_seal::<Aead, Kdf, Kem>(
                &OpModeS::Base,
                &inbox,
                &context.0,
                &to_json(secret),
                &[],
            )
        });
        let (key, ciphertext) =
            sealed.map_err(|_| Error::Refused("a card's inbox is not a key"))?;
        let key = key.to_bytes().into();
        Ok(Envelope { key, ciphertext })
    }
}

impl Identity {
    pub fn generate(name: &str) -> Self {
        Self {
            name: name.into(),
            seed: Zeroizing::new(lantern_protocol::entropy::fresh()),
            inbox_seed: Zeroizing::new(lantern_protocol::entropy::fresh()),
        }
    }

    pub fn card(&self) -> Card {
        Card {
            name: self.name.clone(),
            key: SecretKey::from_seed(&self.seed).address(),
            inbox: Kem::derive_keypair(&*self.inbox_seed).1.to_bytes().into(),
        }
    }

    /// Its seat among `holders`.
    pub fn seat(&self, holders: &[Card]) -> Result<Seat, Error> {
        let own = self.card();
        let seat = (0..)
            .zip(holders)
            .find_map(|(seat, card)| (*card == own).then_some(seat));
        seat.ok_or(Error::Refused("this holder's card is not in the plan"))
    }

    pub fn sign<T: Serialize>(&self, context: Digest, body: T) -> Signed<T> {
        let signature = signable(context, &body).sign(&SecretKey::from_seed(&self.seed));
        Signed { body, signature }
    }

    pub fn decrypt<T: DeserializeOwned>(
        &self,
        context: Digest,
        envelope: Option<&Envelope>,
    ) -> Result<T, Error> {
        let open = |Envelope { key, ciphertext }: &Envelope| {
            let (inbox, _) = Kem::derive_keypair(&*self.inbox_seed);
            let key = Deserializable::from_bytes(key).ok()?;
            let secret = hpke::single_shot_open::<Aead, Kdf, Kem>(
                &OpModeR::Base,
                &inbox,
                &key,
                &context.0,
                ciphertext,
                &[],
            );
            serde_json::from_slice(&Zeroizing::new(secret.ok()?)).ok()
        };
        (envelope.and_then(open)).ok_or(Error::Refused(
            "a holder sent a secret that this one cannot read",
        ))
    }
}

#[test]
fn only_its_recipient_opens_an_envelope_and_only_in_its_context() {
    let [ann, bob] = ["Ann", "Bob"].map(Identity::generate);
    let envelope = ann.card().encrypt(digest(&1), &42).unwrap();
    let open =
        |who: &Identity, context: u8| who.decrypt::<u8>(digest(&context), Some(&envelope)).ok();
    assert_eq!(
        [open(&ann, 1), open(&ann, 2), open(&bob, 1)],
        [Some(42), None, None]
    );
}
