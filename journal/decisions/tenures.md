# Tenures: a signed fence that peers pass on

> 2027-01-08, `d6b11fbc`. **Holds.**

## The problem

Peers kept a successor's fence unsigned, so nobody could take it from them. A lost disk forgot it ([Z401](../bugs/Z401-a-reporter-forgets-a-successor.md)), and an objection proved nothing
([Z463](../bugs/Z463-a-split-roll-call.md)). They knew nothing of enrolment ([Z402](../bugs/Z402-a-key-file-from-before-enrolment.md)). `safety/src/tenure.rs` has the rules that were built, and the argument.

## The options

| Question | Chosen | Not chosen |
|---|---|---|
| How does it travel? | An exchange of its own, with its own count. It runs while the fence ages, or beside a restart's reports. | Inside each report, as first sketched. That needs two forms of every report through an upgrade, and a whole report again whenever an answer lapses. By argument alone. |
| How is an older build found? | By asking for a blob that does not exist. A refusal counts as a liar's answer would. | The link's version, which a relay hides. |
| What orders them? | First the time at which the signer last knew of its anchor at first hand, then the fence. Each is raised past the greatest that it is shown. | The fence alone: an old key file would erase the enrolment at the first peer that had not heard of it. A counter: a liar could keep back a high one from a process that died. |
| When does a proved successor begin a recovery? | Once consent has long failed to come, and `2f + 1` have answered. | At once. One liar of four could then show a dead standby's tenure and go dark, where a roll call would have passed without it. |

## What the sketch missed

The model has a counterexample for each.

- **A reporter can lose its disk during the takeover,** and recover before anyone else has heard of the standby. Its old answer then counted. Now the others' answers show its new tenure, and it is told again.
  These are the crash vectors of Michael, Ports, Sharma and Szekeres, "Recovering shared objects without stable storage" (2017).
- **`2f + 1` answers are too few among `3f + 3`.** A reporter's recovery may share only liars with them. So a key that has had an anchor needs `n − f − 1`, which `f` dark peers still allow.
- **A peer that recovers cannot be one of those.** The first draft counted it, since it keeps what it is told. But it may have forgotten that another peer lost its disk. Only the model found that.

## What a review found

Three faults let two processes vote, and were fixed: [Z603](../bugs/Z603-a-fast-clocks-fence-hides-successors.md), [Z605](../bugs/Z605-a-doubt-needed-too-few-tenures.md) and [Z608](../bugs/Z608-a-word-of-leaving-never-lapsed.md).
So were [Z602](../bugs/Z602-a-pocketed-tenure-from-a-fast-clock.md) and [Z604](../bugs/Z604-a-trusted-disk-told-nobody.md). [Z606](../bugs/Z606-an-old-disk-acknowledges-an-enrolment.md) and [Z607](../bugs/Z607-an-enrolment-during-an-upgrade.md) needed a stricter first joining, which is logged.
Each lay outside the model. It now has old disks and older builds, and a counterexample for each of Z604 to Z607. It still has no clocks, so Z602, Z603 and Z608 rest on the simulator.

A second model read the first five fixes, and found no fault in them. That verdict is model-labelled. It found [Z760](../bugs/Z760-an-older-build-with-an-older-key-file.md) and [Z761](../bugs/Z761-a-copy-that-joined-first.md) beside them.
To be strict at every start would need no record, but an anchored reboot would then wait beside one older peer and `f` dark.

## What was run

On `e9f4cdf5`, seeds 0 to 5,999 with anchors, reboots, lanes and takeovers passed, as did 4,613,000 to 4,614,999 with rosters, anchors and takeovers. On a draft, seeds 4234 and 4614555 hit the panic of [Z600](../bugs/Z600-a-roll-call-just-after-joining.md).
By hand, four real validators with no anchors were upgraded in turn from `8cf3c353` to that draft. They paid after each step, and halfway also after a lost disk on each build and a reboot of all.

## The cost

An anchored start asks each peer one more question, beside the one for its report. The first after enrolment takes two more round trips ([Z762](../bugs/Z762-two-disks-beside-an-older-build.md)). An answer has up to 198 bytes for each validator, and only news is verified.
Among `3f + 3`, an anchored recovery needs one peer more than it did.
No tuning constant was added. Nothing was timed on real processes.
