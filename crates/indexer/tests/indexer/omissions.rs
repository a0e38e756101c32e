//! No answer leaves out what the database has lost, even before anything else has found the damage.

use crate::{
    indexer::{Indexer, entry_with, eventually, in_turns, query, spoil},
    world::{Conduct, ISSUED, World, wallet},
};
use futures_util::future::join_all;
use lantern_indexer::Database;
use lantern_protocol::{Reference, Shortfall, Transfer};

/// Three commits, each of its own second. The middle one is mostly refusals, so its proof needs none of its rows.
/// Returns its payment of 8.
async fn fill(world: &World, indexer: &Indexer) -> Transfer {
    world.pay(5);
    indexer.caught_up(world).await;
    let mut run = Vec::from_iter((7..40).map(|amount| world.transfer(20, 21, amount)));
    run[1].reference = Reference([8; 16]);
    let paid = run[1];
    let shortfall = Shortfall {
        run: 0,
        accepted: 3,
    };
    world.publish(world.certify(run, ISSUED + 100_000, &[shortfall]));
    indexer.caught_up(world).await;
    world.publish(world.certify(vec![world.transfer(22, 21, 1)], ISSUED + 200_000, &[]));
    indexer.is_whole(world).await;
    paid
}

/// Each way to ask for `paid`, with what a right answer holds.
fn routes(paid: Transfer) -> Vec<(String, String)> {
    let period = format!("since={}&until={}", ISSUED + 100_000, ISSUED + 101_000);
    let lists = [
        format!("accounts/{}/statement.csv", wallet(20)),
        format!("accounts/{}/statement.csv?{period}", wallet(21)),
        format!("accounts/{}/transfers?proofs=true", wallet(21)),
        format!("accounts/{}/transfers/1", wallet(20)),
        format!("transfers/{}", paid.id()),
        format!("transfers?reference={}", paid.reference),
        format!("transfers?{period}&order=oldest"),
        "transfers".into(),
    ];
    let volume = (format!("volume?{period}&step=1000"), r#""24""#.into());
    let lists = lists.map(|path| (path, paid.id().to_string()));
    lists.into_iter().chain([volume]).collect()
}

/// Whether it answers. If it does, the answer must be right.
async fn answers(indexer: &Indexer, (path, wanted): &(String, String), what: &str) -> bool {
    // A query that waited too long for its turn was never run.
    let in_turn = async || Some(indexer.fetch(path).await).filter(|it| it.status() != 429);
    let answer = eventually("a turn", in_turn).await;
    let status = answer.status();
    let text = answer.text().await.unwrap();
    let is_unsure = status == 503 || text.contains(r#""incomplete":true"#);
    assert!(is_unsure || text.contains(wanted), "{what}: {path}: {text}");
    !is_unsure
}

/// The tables, the change or else a deletion, and the rows. `@` is the position of the payment's entry.
type Harm = (&'static str, Option<&'static str>, &'static str);

const HARMS: [Harm; 8] = [
    ("keys", None, "position = @ + 1"),
    ("keys", Some("issued = 5"), "position = @ + 1"),
    ("transfers", None, "position = @ + 1"),
    ("transfers", Some("issued = 5"), "position = @ + 1"),
    ("proofs transfers", None, "position BETWEEN @ AND @ + 9"),
    ("keys transfers", None, "position = @ + 1"),
    ("spans", None, "first = @"),
    ("spans", Some("amount_low = 23"), "first = @"),
];

async fn befall((tables, change, chosen): Harm, database: &Database) {
    let chosen = chosen.replace('@', &entry_with(database, 8).await.to_string());
    for table in tables.split(' ') {
        spoil(database, table, change, &chosen).await;
    }
}

/// Asks in every way, until each has answered.
async fn assert_never_wrong(indexer: &Indexer, paid: Transfer, what: &str) {
    let routes = routes(paid);
    eventually(what, async || {
        let asked = routes.iter().map(|route| answers(indexer, route, what));
        let answered = join_all(asked).await;
        if answered.contains(&false) {
            indexer
                .wait_for(what, |status| status.incomplete.is_none())
                .await;
            return None;
        }
        Some(())
    })
    .await;
}

#[tokio::test]
async fn no_answer_leaves_out_what_is_lost_while_it_runs_or_while_it_is_down() {
    let try_out = async |harm: Harm, is_down: bool| {
        let world = World::new().await;
        let mut indexer = Indexer::start(&world);
        let paid = fill(&world, &indexer).await;
        assert_never_wrong(&indexer, paid, "before any harm").await;

        if is_down {
            let database = indexer.crash().await;
            befall(harm, &database).await;
            indexer = Indexer::on(&world, database, &[]);
        } else {
            befall(harm, &indexer.database).await;
        }
        assert_never_wrong(&indexer, paid, &format!("{harm:?}")).await;
    };
    for is_down in [false, true] {
        in_turns(HARMS.map(|harm| try_out(harm, is_down))).await;
    }
}

/// One route finds the damage for all the others. So here each is the first to be asked.
#[tokio::test]
async fn each_route_notices_a_loss_by_itself() {
    let try_out = async |route: usize, harm: Harm| {
        let world = World::new().await;
        let indexer = Indexer::start(&world);
        let route = &routes(fill(&world, &indexer).await)[route];
        assert!(answers(&indexer, route, "before any harm").await);
        befall(harm, &indexer.database).await;
        let what = format!("{harm:?}");
        eventually(&what, async || {
            answers(&indexer, route, &what).await.then_some(())
        })
        .await;
    };
    let cases = [
        (0, 0),
        (0, 4),
        (1, 1),
        (1, 6),
        (2, 2),
        (3, 0),
        (4, 2),
        (5, 0),
        (6, 3),
        (7, 5),
        (8, 6),
        (8, 7),
    ];
    in_turns(cases.map(|(route, harm)| try_out(route, HARMS[harm]))).await;
}

#[tokio::test]
async fn damage_to_sqlites_eras_or_tallies_does_not_mislead_an_indexer_even_after_an_upgrade() {
    let try_out = async |sql: &str| {
        let world = World::new().await;
        let database = Database::Sqlite(world.root.path().join("data"));
        let indexer = Indexer::on(&world, database.clone(), &[]);
        let paid = fill(&world, &indexer).await;
        indexer.crash().await;

        // An older database has no tallies, and that is no damage.
        query(&database, "DROP TABLE tallies").await;
        let indexer = Indexer::on(&world, database.clone(), &[]);
        let is_whole = |status: &lantern_protocol::history::IndexerStatus| {
            assert_eq!(status.damage, None);
            status.incomplete.is_none()
        };
        indexer.wait_for("the upgrade", is_whole).await;
        for route in routes(paid) {
            assert!(answers(&indexer, &route, "after the upgrade").await);
        }

        query(&database, sql).await;
        assert_never_wrong(&indexer, paid, sql).await;
        world.pay(3);
        indexer.assert_mended(&world).await;
    };
    let harms = [
        "DELETE FROM eras",
        "UPDATE eras SET last = first",
        "UPDATE eras SET latest = earliest",
        "UPDATE eras SET era = 3",
        "UPDATE keys SET key = key + 1",
        "UPDATE keys SET era = 1",
        "UPDATE spans SET second = second + 1000",
        "UPDATE tallies SET sum = sum + 1",
        "DELETE FROM tallies",
    ];
    join_all(harms.map(try_out)).await;
}

/// The label holds the secret of the keys, and another note says which rows have been stored again.
#[tokio::test]
async fn a_note_that_is_lost_or_altered_does_not_mislead_an_indexer() {
    let try_out = async |is_label: bool| {
        let world = World::new().await;
        let sqlite = Database::Sqlite(world.root.path().join("data"));
        let indexer = match is_label {
            true => Indexer::on(&world, sqlite, &[]),
            false => Indexer::start(&world),
        };
        let paid = fill(&world, &indexer).await;
        let found = indexer.wait_for("finding the loss", |status| status.damage.is_some());
        tokio::join!(
            found,
            spoil(&indexer.database, "transfers", None, "amount = 2")
        );
        indexer.assert_mended(&world).await;

        let database = indexer.crash().await;
        let sql = match database {
            _ if is_label => {
                "UPDATE notes SET value = unhex(hex(substring(value, 1, 34)) || hex(zeroblob(16))) WHERE name = 'label'"
            }
            Database::Sqlite(_) => "DELETE FROM notes WHERE name = 'aside'",
            Database::ClickHouse(_) => "ALTER TABLE notes DROP PARTITION 'aside'",
        };
        query(&database, sql).await;

        // It knows by the time that it first answers, which is before it has checked any row.
        world
            .script
            .lock()
            .feeds
            .iter_mut()
            .for_each(|feed| feed.conduct = Conduct::Silent);
        let indexer = Indexer::on(&world, database, &[]);
        let first = indexer
            .wait_for("opening", |status| status.transfers > 0)
            .await;
        assert!(
            first.damage.is_some_and(|why| why.contains("note")),
            "{sql}"
        );
        world
            .script
            .lock()
            .feeds
            .iter_mut()
            .for_each(|feed| feed.conduct = Conduct::Honest);
        assert_never_wrong(&indexer, paid, sql).await;
        indexer.assert_mended(&world).await;
    };
    join_all([false, true].map(try_out)).await;
}

/// Searches go on without a pause, beside commits and then beside a repair.
#[tokio::test]
async fn searches_raise_no_false_alarm_and_keep_no_repair_from_ending() {
    let world = World::new().await;
    let indexer = Indexer::start(&world);
    let paid = fill(&world, &indexer).await;
    let routes = routes(paid);
    let search = async |route| loop {
        answers(&indexer, route, "beside other work").await;
    };
    let work = async {
        for amount in 0..4 {
            let issued = ISSUED + 300_000;
            world.publish(world.certify(vec![world.transfer(22, 23, 100 + amount)], issued, &[]));
            let count = world.certified().len() as u64;
            let is_stored = |status: &lantern_protocol::history::IndexerStatus| {
                assert_eq!(status.damage, None);
                status.transfers == count
            };
            indexer.wait_for("a commit", is_stored).await;
        }
        let found = indexer.wait_for("finding the loss", |status| status.damage.is_some());
        tokio::join!(found, befall(HARMS[1], &indexer.database));
        assert_never_wrong(&indexer, paid, "the repair").await;
    };
    tokio::select! {
        () = work => {}
        _ = join_all([1, 4, 8].map(|route| search(&routes[route]))) => {}
    }
}
