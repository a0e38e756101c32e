//! `lantern roster status`: which step the next roster is at, and who is awaited for it.

use super::{
    summary,
    survey::{Answer, Survey},
};
use crate::{options::FolderOptions, output::Output};
use anyhow::Result;
use lantern_protocol::{Digest, Network, Protocol, Step, ValidatorId};
use serde::Serialize;
use std::{cmp::Reverse, collections::BTreeMap, fmt::Write as _, time::Duration};

#[derive(clap::Args)]
pub struct Args {
    /// Go on showing each change, until the roster with this number is open and its newcomers vote
    #[arg(long, value_name = "ROSTER")]
    until: Option<u16>,
    #[command(flatten)]
    folder: FolderOptions,
}

#[derive(PartialEq, Serialize)]
struct Status {
    /// The open roster.
    roster: u16,
    id: Digest,
    protocol: Protocol,
    stage: Stage,
    /// The draft to approve, if there is one.
    draft: Option<Digest>,
    /// Each draft that is approved, and by whom. The one with most comes first.
    approvals: Vec<Approvals>,
    quorum: usize,
    awaited: Vec<Awaited>,
    /// The seats whose newcomers are awaited: to catch up if there is a draft, and otherwise to vote.
    newcomers: Vec<ValidatorId>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Stage {
    /// No operator approves a draft.
    Idle,
    Approving,
    /// A quorum has backed the draft.
    Bound,
    Final,
    /// Keys have changed, and some of the new ones do not vote yet.
    Handover,
}

#[derive(PartialEq, Serialize)]
struct Approvals {
    draft: Digest,
    validators: Vec<ValidatorId>,
}

#[derive(PartialEq, Serialize)]
struct Awaited {
    validator: ValidatorId,
    name: String,
    reason: Reason,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Reason {
    Silent,
    Outdated,
    NotVoting,
    NoApproval,
    OtherDraft,
    Behind,
    /// The draft replaces it, so the others must be a quorum.
    Leaving,
    /// It has not heard from a newcomer.
    NoNewcomer,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let folder = args.folder.load()?;
    let mut shown = None;
    loop {
        let survey = Survey::take(&folder).await?;
        let status = Status::of(&folder.network, &survey);
        if shown.as_ref() != Some(&status) {
            out.print(&status, status.prose(&survey));
        }
        if args
            .until
            .is_none_or(|until| status.roster >= until && status.stage != Stage::Handover)
        {
            return Ok(());
        }
        shown = Some(status);
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

impl Status {
    fn of(network: &Network, survey: &Survey) -> Self {
        let Survey { rosters, answers } = survey;
        let mut by_draft: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (id, answer) in (0..).zip(answers) {
            if let Answer::Page(page) = answer
                && let Some(draft) = page.approved
                // One that is behind may still approve a roster that has opened.
                && draft != rosters.id()
            {
                by_draft.entry(draft).or_default().push(id);
            }
        }
        let approvals = by_draft.into_iter();
        let mut approvals =
            Vec::from_iter(approvals.map(|(draft, validators)| Approvals { draft, validators }));
        approvals.sort_by_key(|approvals| Reverse(approvals.validators.len()));

        let (stage, draft) = match (rosters.next(), approvals.first()) {
            (Some(next), _) if next.step == Step::Back => (Stage::Bound, Some(next.roster.id())),
            (Some(next), _) => (Stage::Final, Some(next.roster.id())),
            (None, Some(most)) => (Stage::Approving, Some(most.draft)),
            (None, None) if !survey.newcomers_awaited().is_empty() => (Stage::Handover, None),
            (None, None) => (Stage::Idle, None),
        };

        // For each seat that the draft gives away: how many have not heard from its newcomer.
        let mut unheard: BTreeMap<ValidatorId, usize> = BTreeMap::new();
        for answer in answers {
            if let Answer::Page(page) = answer
                && page.approved == draft
            {
                for &(seat, is_ready) in &page.newcomers {
                    *unheard.entry(seat).or_default() += usize::from(!is_ready);
                }
            }
        }
        let newcomers = match stage {
            Stage::Approving => unheard
                .iter()
                .filter(|it| *it.1 > 0)
                .map(|it| *it.0)
                .collect(),
            Stage::Handover => survey.newcomers_awaited(),
            _ => Vec::new(),
        };
        let leaves = |seat| {
            (stage == Stage::Approving && unheard.contains_key(&seat)).then_some(Reason::Leaving)
        };

        let members = (0..).zip(network.committee().members());
        let awaited = members
            .zip(answers)
            .filter_map(|((validator, member), answer)| {
                Some(Awaited {
                    validator,
                    name: member.name.clone(),
                    reason: leaves(validator).or(why_awaited(survey, stage, draft, answer))?,
                })
            });
        Self {
            roster: rosters.number(),
            id: rosters.id(),
            protocol: rosters.protocol(),
            stage,
            draft,
            approvals,
            quorum: network.quorum(),
            awaited: awaited.collect(),
            newcomers,
        }
    }

    fn prose(&self, Survey { rosters, answers }: &Survey) -> String {
        let mut text = format!(
            "Roster {} is open. The network runs version {} of the rules.\n",
            self.roster, self.protocol
        );
        if let Some(next) = rosters.next() {
            text += &(summary(&next.roster, rosters) + "\n");
        }
        text += match self.stage {
            Stage::Idle => "No operator approves a draft.",
            Stage::Approving if self.approvals.len() > 1 => {
                "The approvals are split. Agree on one draft, such as the first here."
            }
            Stage::Approving => "A draft is being approved.",
            Stage::Bound => {
                "A quorum has backed it, so no other draft can open. If it stays so, approve it:\n\
                 `lantern roster draft --bound` writes it."
            }
            Stage::Handover => {
                "Keys have changed. Keep the old validators running until every newcomer votes."
            }
            Stage::Final => "It is final, and opens once a quorum that can run it holds it.",
        };
        if self.stage != Stage::Final {
            for Approvals { draft, validators } in &self.approvals {
                _ = write!(text, "\n  {draft} is approved by {}", validators.len());
            }
        }

        let (size, quorum) = (answers.len(), self.quorum);
        let ready = size - self.awaited.len();
        _ = write!(
            text,
            "\n{ready} of {size} validators are ready, and it takes {quorum}."
        );
        if ready >= quorum && self.draft.is_some() {
            text += " The next step comes within a checkpoint turn.";
        }

        let mut by_reason: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for Awaited { name, reason, .. } in &self.awaited {
            by_reason.entry(*reason).or_default().push(name.as_str());
        }
        for (reason, names) in by_reason {
            let what = match reason {
                Reason::Silent => "to answer",
                Reason::Outdated => "to upgrade",
                Reason::NotVoting => "to vote again",
                Reason::NoApproval => "to approve",
                Reason::OtherDraft => "to switch from another draft",
                Reason::NoNewcomer => "to hear from a newcomer",
                Reason::Leaving => "to be replaced, and so not counted",
                Reason::Behind => "to catch up",
            };
            _ = write!(text, "\nAwaited {what}: {}", names.join(", "));
        }
        for seat in &self.newcomers {
            let what = if self.draft.is_some() {
                "to run and catch up"
            } else {
                "to vote"
            };
            _ = write!(text, "\nAwaited {what}: the newcomer for seat {seat}");
        }
        text
    }
}

/// What keeps a validator from signing for this `stage` of `draft`, by its own word.
fn why_awaited(
    survey: &Survey,
    stage: Stage,
    draft: Option<Digest>,
    answer: &Answer,
) -> Option<Reason> {
    let page = match answer {
        Answer::Silent => return Some(Reason::Silent),
        Answer::Outdated => return Some(Reason::Outdated),
        Answer::Page(page) => page,
    };
    let needs_approval = matches!(stage, Stage::Approving | Stage::Bound);
    if (survey.rosters.next()).is_some_and(|next| next.roster.protocol > page.newest) {
        Some(Reason::Outdated)
    } else if !page.is_voting {
        Some(Reason::NotVoting)
    } else if needs_approval && page.approved != draft {
        Some(
            page.approved
                .map_or(Reason::NoApproval, |_| Reason::OtherDraft),
        )
    } else if needs_approval && page.newcomers.iter().any(|it| !it.1) {
        Some(Reason::NoNewcomer)
    } else {
        (page.rank < survey.rosters.rank()).then_some(Reason::Behind)
    }
}
