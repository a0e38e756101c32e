//! Version 1 of the rules: one URL can lead to several tables, and an enrolled key must use only its own (bug Q2).

use crate::{
    cluster::{ALL, Cluster},
    enrolled,
    postgres::Postgres,
};
use lantern_net::KeyFile;

const REFUSAL: &str = "is not the one that this key was enrolled in";
const UNDATED: &str = "a build from before 0.2.0 enrolled this key file";

/// The URL of a role that has a schema of its own, and does not look in `public`.
fn second_role(postgres: &Postgres) -> String {
    postgres.sql(
        "CREATE ROLE standby LOGIN; CREATE SCHEMA AUTHORIZATION standby; ALTER ROLE standby SET search_path = standby",
    );
    postgres.url().replace("lantern@", "standby@")
}

/// Takes the table's id out of a key file, as `619b9194` wrote that.
fn drop_id(cluster: &Cluster) {
    let path = cluster.path(0, "validator.key");
    let key = KeyFile::load(&path).unwrap();
    KeyFile::set_anchor(&path, Some((key.anchor().unwrap(), None, None))).unwrap();
}

#[tokio::test]
async fn an_enrolled_key_neither_makes_nor_uses_the_table_of_another_role() {
    let (mut cluster, postgres) = enrolled().await;
    cluster.kill(&[0]);
    cluster.copy((0, "validator.key"), (0, "enrolled.key"));
    cluster.name_anchor(0, Some(&second_role(&postgres)));
    cluster.refuses(0, "anchor setup", REFUSAL);

    // That role's table may be from before the enrolment, or be another validator's.
    KeyFile::set_anchor(&cluster.path(0, "validator.key"), None).unwrap();
    cluster.succeeds(0, "anchor setup", "is ready");
    cluster.copy((0, "enrolled.key"), (0, "validator.key"));
    for refusal in [REFUSAL, UNDATED] {
        for command in ["setup", "status", "enrol", "leave"] {
            cluster.refuses(0, &format!("anchor {command}"), REFUSAL);
        }
        cluster.start(0, "");
        cluster.logs(0, refusal).await;
        assert_eq!(cluster.get(0, "/ready").await, None);
        cluster.kill(&[0]);
        drop_id(&cluster);
    }
    assert_eq!(postgres.sql("TABLE standby.lantern_anchors"), "");

    // The role itself does not matter.
    cluster.copy((0, "enrolled.key"), (0, "validator.key"));
    postgres.sql(
        "GRANT ALL ON lantern_anchors TO standby; ALTER ROLE standby SET search_path = public",
    );
    cluster.restart(&[0]).await;
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
}

/// Bugs Z2271 and Z1721.
#[tokio::test]
async fn a_key_file_from_before_ids_runs_only_once_it_is_enrolled_again() {
    let (mut cluster, postgres) = (Cluster::in_version_1().await, Postgres::new());
    cluster.kill(&[0]);
    cluster.name_anchor(0, Some(&postgres.url()));
    cluster.succeeds(0, "anchor setup", "is ready");
    cluster.succeeds(0, "anchor enrol", "Its store is whole");
    cluster.restart(&[0]).await;
    cluster.kill(&[0]);
    postgres.sql("COMMENT ON TABLE lantern_anchors IS 'Ours'");
    drop_id(&cluster);

    cluster.refuses_to_start(0, UNDATED).await;
    cluster.succeeds(0, "anchor setup", "is ready");
    cluster.refuses_to_start(0, UNDATED).await;
    let comment = postgres.sql("SELECT obj_description('lantern_anchors'::regclass)");
    assert!(comment.starts_with("Ours"));

    cluster.succeeds(0, "anchor leave", "has left");
    cluster.succeeds(0, "anchor enrol", "is enrolled");
    cluster.restart(&[0]).await;
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;

    // Now it knows its table even with no row there, and outlives its disk.
    cluster.kill(&[0]);
    postgres.sql("TRUNCATE lantern_anchors");
    std::fs::remove_dir_all(cluster.path(0, "store")).unwrap();
    cluster.restart(&[0]).await;
    cluster.pay(&ALL, &cluster.run(1, 1..2, 1)).await;
}

#[tokio::test]
async fn a_lost_table_is_replaced_only_on_its_operators_word() {
    let (cluster, postgres) = enrolled().await;
    postgres.sql("DROP TABLE lantern_anchors");
    cluster.logs(0, REFUSAL).await;
    cluster.refuses(0, "anchor setup", "--lost");
    cluster.succeeds(0, "anchor setup --lost", "is ready");
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
}

/// Bugs Z1675 and Z1678.
#[tokio::test]
async fn only_enrolling_dates_a_key_file_and_the_id_holds_nothing_else() {
    let (cluster, postgres) = enrolled().await;
    let comment = postgres.sql("SELECT obj_description('lantern_anchors'::regclass)");
    for is_dated in [true, false] {
        let key = KeyFile::load(&cluster.path(0, "validator.key")).unwrap();
        let (_, id, time) = key.enrolment().unwrap();
        assert!(comment.contains(id.unwrap()));
        assert_eq!(time.is_some(), is_dated);
        drop_id(&cluster);
        cluster.succeeds(0, "anchor setup", "is ready");
    }
}

/// Bug Z1446.
#[tokio::test]
async fn a_dump_from_before_setup_is_known_only_in_its_old_place_and_vouches_for_nothing() {
    let (mut cluster, postgres) = enrolled().await;
    cluster.kill(&ALL);
    postgres.sql("COMMENT ON TABLE lantern_anchors IS NULL");
    drop_id(&cluster);
    cluster.succeeds(0, "anchor setup", "is ready");
    // As enrolling again would leave it: dated, and with the id that the table was given for its place.
    let path = cluster.path(0, "validator.key");
    let key = KeyFile::load(&path).unwrap();
    let (name, id, _) = key.enrolment().unwrap();
    KeyFile::set_anchor(&path, Some((name, id, Some(0)))).unwrap();
    (1..4).for_each(|id| cluster.succeeds(id, "anchor setup --lost", "is ready"));

    postgres.sql("COMMENT ON TABLE lantern_anchors IS NULL; UPDATE lantern_anchors SET swaps = 7");
    cluster.succeeds(0, "anchor status", "was restored");
    cluster.restart(&ALL).await;
    cluster.succeeds(0, "anchor setup", "is ready");
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;

    postgres.sql(
        "CREATE SCHEMA other; CREATE TABLE other.lantern_anchors AS TABLE lantern_anchors;
         ALTER ROLE lantern SET search_path = other",
    );
    cluster.refuses(0, "anchor status", REFUSAL);
}
