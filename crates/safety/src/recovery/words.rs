//! Which answers of peers that do not vote were true at one moment.
//!
//! Such a *word* goes stale: its peer may get a lock back and vote, and the one that gave it the lock may then forget. So a
//! doubter asks each for its [`Spell`] before the question, and again in every later *roll call*. If the two are the same, the
//! peer did not vote between its word and the start of that call.
//!
//! A peer that keeps changing its spell spoils only its own word. It is then missing, as it could be by silence.

use crate::Safety;
use lantern_protocol::{ValidatorId, wire::Spell};
use std::collections::{BTreeMap, BTreeSet};

/// A point in one fence's roll: how many words had been taken by then.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Report,
    Excuse,
}

#[derive(Debug)]
struct Word {
    kind: Kind,
    spell: Spell,
    taken: Moment,
    /// The start of the latest roll call that found its peer in the same spell.
    confirmed: Moment,
}

#[derive(Debug, Default)]
pub(super) struct Words {
    now: Moment,
    /// The spell that each peer named last.
    spells: BTreeMap<ValidatorId, Spell>,
    words: BTreeMap<ValidatorId, Word>,
}

impl Words {
    pub fn spell(&self, peer: ValidatorId) -> Option<Spell> {
        self.spells.get(&peer).copied()
    }

    /// Takes the word of a `peer` that had named this `spell` before it was asked. A repeat changes nothing.
    pub fn take(&mut self, peer: ValidatorId, spell: Option<Spell>, kind: Kind) {
        let Some(spell) = spell else { return };
        if (self.words.get(&peer)).is_none_or(|old| (old.spell, old.kind) != (spell, kind)) {
            self.now.0 += 1;
            let word = Word {
                kind,
                spell,
                taken: self.now,
                confirmed: Moment::default(),
            };
            self.words.insert(peer, word);
        }
    }

    pub fn withdraw_excuse(&mut self, peer: ValidatorId) {
        if (self.words.get(&peer)).is_some_and(|word| word.kind == Kind::Excuse) {
            self.words.remove(&peer);
        }
    }

    fn note_spell(&mut self, peer: ValidatorId, spell: Spell, called: Moment) {
        self.spells.insert(peer, spell);
        if let Some(word) = self.words.get_mut(&peer)
            && word.spell == spell
        {
            word.confirmed = word.confirmed.max(called);
        }
    }

    /// The most peers, apart from the `voters`, whose words all held at one moment.
    pub fn most_at_once(&self, voters: &BTreeSet<ValidatorId>) -> Vec<ValidatorId> {
        let others = || self.words.iter().filter(|(peer, _)| !voters.contains(peer));
        let held_at = |moment: Moment| {
            let held = others().filter(|(_, word)| (word.taken..=word.confirmed).contains(&moment));
            Vec::from_iter(held.map(|(&peer, _)| peer))
        };
        let sets = others().map(|(_, word)| held_at(word.taken));
        sets.max_by_key(Vec::len).unwrap_or_default()
    }
}

impl Safety {
    /// The moment of a roll call that starts now, if it has fenced in a doubt. It is good until the fence is taken again.
    pub fn roll_call(&self) -> Option<Moment> {
        self.doubt_fence()?;
        self.recovery.stage.roll().map(|roll| roll.words.now)
    }

    /// Notes the `spell` that `peer` named, when asked after the moment at which a roll was `called`.
    pub fn note_spell(&mut self, peer: ValidatorId, spell: Spell, called: Moment) {
        if let Some(roll) = self.recovery.stage.roll_mut() {
            roll.words.note_spell(peer, spell, called);
        }
    }
}
