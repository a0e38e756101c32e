//! A holder's folder: its secrets under a passphrase, which one process at a time may use.
//!
//! Each step is stored before its message is given out, so a crash at any point is mended by repeating the command.

use crate::{
    Card, Ceremony, Error, Move, Plan, Request, Signing,
    card::{Identity, Seat, to_json},
    ceremony::Part,
    plan::Share,
    request::{Approval, Cosigner},
    require,
    rounds::Rounds,
};
use lantern_client::KeyFile;
use lantern_passphrase::Sealed;
use lantern_protocol::{Address, Network};
use serde::{Deserialize, Serialize};
use std::{
    fs::{self, DirBuilder, File},
    io::{self, Write as _},
    os::unix::fs::DirBuilderExt as _,
    path::{Path, PathBuf},
};
use zeroize::Zeroizing;

const NAME: &str = "holder.json";
const DRAFT: &str = "holder.draft";
const NO_SHARE: Error = Error::Refused("this holder has no share yet; finish the ceremony first");

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Stored {
    Version1(Sealed),
}

#[derive(Serialize, Deserialize)]
struct Memory {
    identity: Identity,
    share: Option<Share>,
    /// The ceremony that gave the share. The others may yet need it, to drop their old shares as this one has.
    finished: Option<Ceremony>,
    part: Option<Part>,
    approval: Option<Approval>,
    /// The newcomers whom it has helped to a share in ceremonies that have not ended. They may have that all the same.
    #[serde(default)]
    helped: Vec<(Seat, Card)>,
}

/// Where a ceremony stands.
pub enum Joined {
    /// It must go to these holders.
    Awaits(Vec<String>),
    /// All have confirmed, and this holder can sign for the account.
    Done(Address),
    /// It had ended before, so nothing has changed.
    Over(Address),
}

/// One of those who hold an account.
pub struct Holder {
    folder: PathBuf,
    /// The folder, locked.
    handle: File,
    passphrase: Zeroizing<String>,
    memory: Memory,
    not_paid_before: bool,
}

impl Holder {
    /// Makes a holder in `folder`, which must be empty. If this very holder is there already, it is opened.
    pub fn create(folder: &Path, name: &str, passphrase: &str) -> Result<Self, Error> {
        let taken = "the folder is not empty, and nothing was changed; choose another";
        if folder.join(NAME).exists() {
            let holder = Self::open(folder, passphrase)?;
            return require(holder.card().name == name, taken).map(|()| holder);
        }
        let identity = Identity::generate(name);
        identity.card().check()?;

        let prepare = || {
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(folder)?;
            File::open(folder.join(".."))?.sync_all()?;
            let handle = lock(folder)?;
            remove(folder, |name| name == DRAFT)?;
            Ok((handle, fs::read_dir(folder)?.count()))
        };
        let (handle, files) = prepare().map_err(|error| Error::File(folder.into(), error))?;
        require(files == 0, taken)?;
        let holder = Self {
            folder: folder.into(),
            handle,
            passphrase: Zeroizing::new(passphrase.into()),
            memory: Memory {
                identity,
                share: None,
                finished: None,
                part: None,
                approval: None,
                helped: Vec::new(),
            },
            not_paid_before: false,
        };
        holder.save().map(|()| holder)
    }

    /// Opens the holder in `folder`, once no other process has it open.
    pub fn open(folder: &Path, passphrase: &str) -> Result<Self, Error> {
        let failed = |error| Error::File(folder.join(NAME), error);
        let handle = lock(folder).map_err(failed)?;
        let bytes = fs::read(folder.join(NAME)).map_err(failed)?;
        // A kill may have left an older share in a draft. Earlier releases gave those random names.
        let is_draft = |name: &str| name == DRAFT || (name.starts_with(".tmp") && name.len() == 10);
        remove(folder, is_draft).map_err(failed)?;
        let Stored::Version1(sealed) =
            serde_json::from_slice(&bytes).map_err(|it| failed(it.into()))?;
        let memory = sealed.open(passphrase).ok_or(Error::Passphrase)?;
        Ok(Self {
            folder: folder.into(),
            handle,
            passphrase: Zeroizing::new(passphrase.into()),
            memory: serde_json::from_slice(&memory)
                .map_err(|_| failed(io::ErrorKind::InvalidData.into()))?,
            not_paid_before: false,
        })
    }

    /// This holder, with the caller's word that a request's order was not paid before the network was founded again.
    pub fn not_paid_before(mut self) -> Self {
        self.not_paid_before = true;
        self
    }

    fn save(&self) -> Result<(), Error> {
        let stored = Stored::Version1(Sealed::new(&to_json(&self.memory), &self.passphrase));
        let write = || {
            let mut draft = tempfile::Builder::new()
                .prefix(DRAFT)
                .rand_bytes(0)
                .tempfile_in(&self.folder)?;
            draft.write_all(&to_json(&stored))?;
            draft.as_file().sync_all()?;
            draft.persist(self.folder.join(NAME))?;
            self.handle.sync_all()
        };
        write().map_err(|error| Error::File(self.folder.clone(), error))
    }

    /// What it shows the others.
    pub fn card(&self) -> Card {
        self.memory.identity.card()
    }

    /// A plan that keeps the address, and gives the seat of each named holder to another. Old shares sign for it all the
    /// same, so its money must have been `moved`.
    pub fn replace(
        &self,
        moved: &Move,
        changes: impl IntoIterator<Item = (String, Card)>,
    ) -> Result<Plan, Error> {
        let group = &self.memory.share.as_ref().ok_or(NO_SHARE)?.group;
        require(
            moved.account() == group.address(),
            "that move is from another account than this holder's",
        )?;
        let mut holders = group.holders.clone();
        for (name, card) in changes {
            let seat = group.holders.iter().position(|it| it.name == name);
            holders[seat.ok_or(Error::Refused("no holder has that name"))?] = card;
        }
        Plan::after(Some(group.clone()), group.threshold, holders)
    }

    /// Its own copy of the last ceremony that it joined, for when the file is lost.
    pub fn last_ceremony(&self) -> Option<Ceremony> {
        let under_way = self.memory.part.as_ref().map(|part| &part.record);
        under_way.or(self.memory.finished.as_ref()).cloned()
    }

    /// Whether it has agreed to `plan` before.
    pub fn has_joined(&self, plan: &Plan) -> bool {
        let under_way = self.memory.part.iter().map(|part| &part.record);
        under_way
            .chain(&self.memory.finished)
            .any(|it| it.plan == *plan)
    }

    /// Agrees to the ceremony's plan, and adds all that it can by now.
    pub fn join(mut self, ceremony: &mut Ceremony) -> Result<Joined, Error> {
        let Memory {
            identity,
            share,
            finished,
            part,
            helped,
            ..
        } = &mut self.memory;
        let plan = &ceremony.plan;
        if let Some(finished) = finished.as_ref().filter(|it| it.plan == *plan) {
            *ceremony = finished.clone();
            return self.become_wallet().map(Joined::Over);
        }

        plan.check()?;
        (helped.iter()).try_for_each(|(seat, card)| plan.check_seat(*seat, card))?;
        let seat = identity.seat(&plan.holders)?;
        let expected = plan
            .before
            .as_ref()
            .filter(|_| plan.stayers().contains(&seat));
        require(
            share.as_ref().map(|it| &it.group) == expected,
            "the plan does not start from the account and the holders that this folder has",
        )?;
        let old = share.as_ref().map(|it| &it.key);
        let rounds = Rounds {
            plan,
            identity,
            seat,
            old,
        };
        let mut own = match part.take() {
            Some(own) if own.record.plan == *plan => own,
            // Others may have dropped their old shares on its word.
            Some(Part {
                confirmed: Some(_), ..
            }) => {
                return Err(Error::Refused(
                    "this holder has confirmed another ceremony, which must be finished first",
                ));
            }
            _ => Part::begin(&rounds)?,
        };

        let outcome = own.advance(&rounds, ceremony)?;
        let (record, is_done) = (own.record.clone(), outcome.is_some());
        for newcomer in plan.newcomers() {
            let entry = (newcomer, plan.holders[usize::from(newcomer)].clone());
            if record.has_dealing_by(seat) && !helped.contains(&entry) {
                helped.push(entry);
            }
        }
        match is_done {
            true => (*share, *finished, *helped) = (outcome, Some(own.record), Vec::new()),
            false => *part = Some(own),
        }
        self.save()?;
        *ceremony = record;
        match is_done {
            true => self.become_wallet().map(Joined::Done),
            false => Ok(Joined::Awaits(ceremony.awaited())),
        }
    }

    /// The share that it has confirmed, in a ceremony whose end it has not seen. Another holder may have, and be lost since.
    fn confirmed(&self) -> Option<&Share> {
        self.memory.part.as_ref()?.confirmed.as_ref()
    }

    /// Makes the folder a wallet too, for its outbox.
    fn become_wallet(&self) -> Result<Address, Error> {
        let share = self.memory.share.as_ref().or(self.confirmed());
        let address = share.ok_or(NO_SHARE)?.group.address();
        if !KeyFile::load(&self.folder).is_ok_and(|file| file.address() == address) {
            KeyFile::create_outside(&self.folder, address)?;
        }
        Ok(address)
    }

    /// Approves the request, and adds its part of the signature if enough others have approved.
    pub fn sign(mut self, network: &Network, request: &mut Request) -> Result<Signing, Error> {
        // While it has two, the request's first holder chooses.
        let (settled, confirmed) = (self.memory.share.as_ref(), self.confirmed());
        let asked = confirmed.filter(|it| request.is_approved_in(&it.group, network));
        let share = asked.or(settled).or(confirmed).ok_or(NO_SHARE)?.clone();
        if settled.is_none() {
            // The folder shows no address that may lack its other shares, until that has money anyway.
            request.draft.check(network)?;
            if request.draft.transfer.sender != share.group.address() {
                return Err(NO_SHARE);
            }
        }
        self.become_wallet()?;

        let mut cosigner = Cosigner {
            network,
            folder: &self.folder,
            identity: &self.memory.identity,
            share: &share,
            approval: &mut self.memory.approval,
            not_paid_before: self.not_paid_before,
        };
        let mut next = request.clone();
        let signing = cosigner.advance(&mut next)?;
        self.save()?;
        *request = next;
        Ok(signing)
    }
}

fn lock(folder: &Path) -> io::Result<File> {
    let handle = File::open(folder)?;
    handle.lock().map(|()| handle)
}

fn remove(folder: &Path, is_draft: impl Fn(&str) -> bool) -> io::Result<()> {
    for file in fs::read_dir(folder)? {
        let file = file?;
        if file.file_name().to_str().is_some_and(&is_draft) {
            fs::remove_file(file.path())?;
        }
    }
    Ok(())
}
