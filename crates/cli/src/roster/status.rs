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
    /// Go on showing each change, until the roster with this number is open
    #[arg(long, value_name = "ROSTER")]
    until: Option<u16>,
    #[command(flatten)]
    folder: FolderOptions,
}

#[derive(PartialEq, Serialize)]
struct Status {
    /// The open roster.
    roster: u16,
    /// Whether so many validators vote, and have answered, that no later one is open.
    newest: bool,
    id: Digest,
    protocol: Protocol,
    stage: Stage,
    /// The draft to approve, if there is one.
    draft: Option<Digest>,
    /// Each draft that is approved, and by whom. The one with most comes first.
    approvals: Vec<Approvals>,
    quorum: usize,
    awaited: Vec<Awaited>,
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
        match args.until {
            None => return survey.check_is_newest(&folder.network),
            Some(until) if status.roster >= until => return Ok(()),
            Some(_) => {}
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
            (None, None) => (Stage::Idle, None),
        };

        let members = (0..).zip(network.committee().members());
        let awaited = members
            .zip(answers)
            .filter_map(|((validator, member), answer)| {
                Some(Awaited {
                    validator,
                    name: member.name.clone(),
                    reason: why_awaited(survey, stage, draft, answer)?,
                })
            });
        Self {
            roster: rosters.number(),
            newest: survey.check_is_newest(network).is_ok(),
            id: rosters.id(),
            protocol: rosters.protocol(),
            stage,
            draft,
            approvals,
            quorum: network.quorum(),
            awaited: awaited.collect(),
        }
    }

    fn prose(&self, Survey { rosters, answers }: &Survey) -> String {
        let (roster, protocol) = (self.roster, self.protocol);
        let mut text = if self.newest {
            format!("Roster {roster} is open. The network runs version {protocol} of the rules.\n")
        } else {
            format!("Roster {roster} is the last that these validators know of.\n")
        };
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
        if ready >= quorum && self.stage != Stage::Idle {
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
                Reason::Behind => "to catch up",
            };
            _ = write!(text, "\nAwaited {what}: {}", names.join(", "));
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
    } else {
        (page.rank < survey.rosters.rank()).then_some(Reason::Behind)
    }
}
