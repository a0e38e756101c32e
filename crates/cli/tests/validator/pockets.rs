//! A sender keeps a certificate in its pocket, while disks are lost and a Byzantine validator lies to those who recover.

use crate::{
    cluster::{BALANCE, Cluster, eventually, key_file, wallet},
    wire::batch,
};
use lantern_net::{Acceptor, Frame};
use lantern_protocol::{
    Address, Certificate, Entry, InclusionBuilder, Life, Nonce, Position, Query, Receipt,
    Reference, SignedTransfer, Transfer, UndecidedPage, ValidatorId, Verify as _, Vote, decode,
    wire::{
        LifeReport, LifeStage, Reply, ReplyFrame, Report, ReportedLock, Request, RequestFrame,
        Survey, VoteRefusal,
    },
};
use std::{fs, process::Command};
use tokio::net::TcpStream;

const HONEST: [ValidatorId; 3] = [0, 1, 2];
const LIAR: ValidatorId = 3;
const RESERVE: u64 = 10;

/// The wallets.
const SENDER: u8 = 1;
const SHOP: u8 = 2;
const OTHER_SHOP: u8 = 3;
const ACCOMPLICE: u8 = 4;
const BYSTANDER: u8 = 5;

/// The sender stakes one reserve in its slot 0, and so may lock slots 1 to 32.
const DEPTH: u64 = 32;
/// The last slot that a report can name to a validator that knows only the genesis.
const LAST_DECOY: u64 = 15;

fn pay(cluster: &Cluster, sequence: u64, recipient: Address, amount: u64) -> SignedTransfer {
    let key = wallet(SENDER);
    let transfer = Transfer {
        sender: key.address(),
        sequence,
        recipient,
        amount,
        reference: Reference::default(),
    };
    transfer.sign(&cluster.folder.network, &key)
}

/// It is larger than the payment, which would otherwise be kept as the heaviest.
fn decoy(cluster: &Cluster, sequence: u64, nth: u64) -> SignedTransfer {
    pay(cluster, sequence, wallet(ACCOMPLICE).address(), 100 + nth)
}

/// Takes the liar's place. Of every three reports, one has a lock that is too deep and one promises more for ever.
/// It says that it votes, and answers nothing else.
fn lie_to_recoveries(cluster: &Cluster) {
    let decoys = |sequence| ReportedLock {
        conflicting: Some(decoy(cluster, sequence, 2)),
        ..decoy(cluster, sequence, 1).into()
    };
    let report = |last, more| Report {
        position: Position::default(),
        held: (1..=last).map(decoys).collect(),
        more,
        yours: None,
    };
    let reports = [
        report(DEPTH + 1, false),
        report(LAST_DECOY, true),
        report(LAST_DECOY, false),
    ];

    let listener = lantern_net::bind(cluster.config(LIAR).listen)
        .unwrap()
        .listen(64)
        .unwrap();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(answer_in_turn(socket, reports.clone()));
        }
    });
}

async fn answer_in_turn(socket: TcpStream, reports: [Report; 3]) -> Option<()> {
    let mut connection = Acceptor::new(&key_file(LIAR).key())
        .accept(socket)
        .await
        .ok()?;
    let mut reports = reports.into_iter().cycle();
    loop {
        let RequestFrame { id, request } = decode(&connection.reader.next().await.ok()?).ok()?;
        let reply = match request {
            Request::Lodge(_) => Reply::Survey(Box::new(Survey {
                stage: LifeStage::Voting,
                claim: None,
                position: Position::default(),
                is_lodged: true,
                your_claim: None,
                your_end: None,
            })),
            Request::LifeReport(..) => Reply::LifeReport(Box::new(LifeReport {
                life: Life::ZERO,
                stage: LifeStage::Voting,
                floors: Default::default(),
                turn: 0,
                roster: None,
                page: reports.next()?,
            })),
            _ => continue,
        };
        let answer = ReplyFrame { id, reply };
        connection.writer.write(&[Frame::new(&answer)]).await.ok()?;
    }
}

/// Certifies a run to two shops with the votes of validators 0 and 1 and the liar. Validator 2 holds a rival, so nobody
/// can finish it. Returns the receipt of its last transfer, unless the rival was overdue and got to a voter first.
async fn pocket_a_run(cluster: &Cluster) -> Option<Receipt> {
    let shop = |sequence: u64| wallet([SHOP, OTHER_SHOP][sequence as usize % 2]).address();
    let run: Vec<_> = (1..=DEPTH)
        .map(|sequence| pay(cluster, sequence, shop(sequence), 100))
        .collect();
    assert_eq!(cluster.refusals(2, &[decoy(cluster, 1, 1)]).await, []);

    // Others' transfers lie on both sides of the run in the batch's tree.
    let others = (10..21).flat_map(|sender| cluster.run(sender, 5..6, 1));
    let signed = batch(&Vec::from_iter(run.iter().copied().chain(others)));
    let header = signed.batch.header();
    let mut votes = Vec::new();
    for id in [0, 1] {
        let (vote, refusals) = cluster.vote(id, &signed).await.unwrap();
        let is_beaten = |it: &_| matches!(it, VoteRefusal::Conflict(_) | VoteRefusal::Settled);
        if refusals.iter().any(is_beaten) {
            return None;
        }
        votes.push(vote);
    }

    votes.push(Vote::new(
        &cluster.folder.network,
        LIAR,
        &key_file(LIAR).key(),
        &header,
        Vec::new(),
    ));

    let last = signed
        .batch
        .transfers()
        .iter()
        .position(|other| *other == run[run.len() - 1].transfer);
    let inclusion = InclusionBuilder::new(&signed.batch).inclusion(last.unwrap());
    Some(Receipt {
        inclusion,
        certificate: Certificate { header, votes },
    })
}

/// Starts `victim`. It hears the liar first, since honest peers report only after their grace.
async fn recover_amid_lies(cluster: &mut Cluster, victim: ValidatorId) {
    cluster.start(victim, "");
    let peers: Vec<_> = HONEST.into_iter().filter(|id| *id != victim).collect();
    cluster.restart(&peers).await;
    eventually("decoys are adopted", async || {
        (cluster.status(victim).await.contested > 0).then_some(())
    })
    .await;
    eventually("voting", async || cluster.get(victim, "/ready").await).await;
}

async fn list(cluster: &Cluster, id: ValidatorId, account: u8) -> UndecidedPage {
    let query = Query {
        nonce: Nonce::default(),
        account: wallet(account).address(),
    };
    match cluster
        .ask(id, Request::Undecided(query, None, cluster.lineup()))
        .await
    {
        Some(Reply::Undecided(page)) => page.statement,
        other => panic!("{other:?}"),
    }
}

/// A network with a pocketed run, and a backup of validator 1 from before it.
async fn set_up() -> Option<(Cluster, Receipt)> {
    let mut cluster = Cluster::with_reserve(RESERVE, u64::MAX, |_| {}).await;
    cluster.kill(&[LIAR]);
    lie_to_recoveries(&cluster);
    cluster
        .pay(
            &HONEST,
            &[pay(
                &cluster,
                0,
                wallet(SENDER).address().stake_address(),
                RESERVE,
            )],
        )
        .await;

    cluster.kill(&[1]);
    let copy = Command::new("cp")
        .arg("-R")
        .args(["store", "backup"])
        .current_dir(cluster.path(1, ""))
        .status();
    assert!(copy.unwrap().success());
    cluster.restart(&[1]).await;
    let receipt = pocket_a_run(&cluster).await?;
    Some((cluster, receipt))
}

#[tokio::test]
async fn a_pocketed_run_binds_and_then_pays_every_recipient_with_a_receipt() {
    let (mut cluster, receipt) = eventually("a pocketed run", set_up).await;

    // One honest voter loses its disk, and then the other is rolled back.
    cluster.kill(&HONEST);
    fs::remove_dir_all(cluster.path(0, "store")).unwrap();
    recover_amid_lies(&mut cluster, 0).await;
    cluster.kill(&HONEST);
    fs::remove_dir_all(cluster.path(1, "store")).unwrap();
    fs::rename(cluster.path(1, "backup"), cluster.path(1, "store")).unwrap();
    assert!(cluster.lantern(1, "recover").status.success());
    recover_amid_lies(&mut cluster, 1).await;

    // Neither knows the first half of the run any more. Both refuse every rival, and admit to readers how much they may have forgotten.
    for id in [0, 1] {
        for amount in 1..=3 {
            let refusals = cluster.refusals(id, &[decoy(&cluster, 1, amount)]).await;
            assert!(
                matches!(refusals[..], [VoteRefusal::Conflict(_)]),
                "{refusals:?}"
            );
        }
        let page = list(&cluster, id, SHOP).await;
        assert_eq!(
            (page.transfers.len(), page.unlisted),
            (9, BALANCE - 2 * RESERVE)
        );
    }

    cluster.deliver(2, &Entry::from(receipt)).await;
    cluster.assert_settled(&HONEST, 1 + DEPTH).await;
    for id in HONEST {
        assert_eq!(list(&cluster, id, BYSTANDER).await.unlisted, 0);
        assert_has_every_receipt(&cluster, id).await;
    }
    cluster.restart(&[0]).await;
    assert_has_every_receipt(&cluster, 0).await;
}

async fn assert_has_every_receipt(cluster: &Cluster, id: ValidatorId) {
    for shop in [SHOP, OTHER_SHOP] {
        let request = Request::Payments {
            accounts: vec![wallet(shop).address()],
            from: Position::default(),
        };
        let Some(Reply::Payments(page)) = cluster.ask(id, request).await else {
            panic!("no page")
        };
        let receipts: Vec<_> = page
            .bundles
            .iter()
            .flat_map(|bundle| bundle.receipts())
            .collect();
        assert_eq!((receipts.len() as u64, page.gap), (DEPTH / 2, false));

        for receipt in receipts {
            assert_eq!(receipt.verify(&cluster.folder.network), Ok(()));
            let by_slot = cluster
                .ask(
                    id,
                    Request::Receipt(receipt.transfer().slot(), <_>::default()),
                )
                .await;
            assert_eq!(by_slot, Some(Reply::Receipt(receipt.into())));
        }
    }
}
