//! One URL can lead to several tables, and an enrolled key must use only its own (bug Q2).

use crate::{
    anchored,
    cluster::{ALL, Cluster},
    postgres::Postgres,
};
use lantern_net::KeyFile;

const REFUSAL: &str = "is not the one that this key was enrolled in";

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
    let (mut cluster, postgres) = anchored().await;
    cluster.kill(&[0]);
    cluster.copy((0, "validator.key"), (0, "enrolled.key"));
    cluster.name_anchor(0, Some(&second_role(&postgres)));
    cluster.refuses(0, "anchor setup", REFUSAL);

    // That role's table may be from before the enrolment, or be another validator's.
    KeyFile::set_anchor(&cluster.path(0, "validator.key"), None).unwrap();
    cluster.succeeds(0, "anchor setup", "is ready");
    cluster.copy((0, "enrolled.key"), (0, "validator.key"));
    for _ in 0..2 {
        for command in ["setup", "status", "enrol", "leave"] {
            cluster.refuses(0, &format!("anchor {command}"), REFUSAL);
        }
        cluster.start(0, "");
        cluster.logs(0, REFUSAL).await;
        assert_eq!(cluster.get(0, "/ready").await, None);
        cluster.kill(&[0]);
        drop_id(&cluster);
    }
    assert_eq!(postgres.sql("TABLE standby.lantern_anchors"), "");

    // The role itself does not matter.
    postgres.sql(
        "GRANT ALL ON lantern_anchors TO standby; ALTER ROLE standby SET search_path = public",
    );
    cluster.restart(&[0]).await;
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
}

#[tokio::test]
async fn a_key_and_a_table_from_before_ids_go_on_and_get_one_at_setup() {
    let (mut cluster, postgres) = (Cluster::new().await, Postgres::new());
    cluster.kill(&[0]);
    cluster.name_anchor(0, Some(&postgres.url()));
    cluster.succeeds(0, "anchor setup", "is ready");
    cluster.succeeds(0, "anchor enrol", "Its store is whole");
    postgres.sql("COMMENT ON TABLE lantern_anchors IS 'Ours'");
    drop_id(&cluster);

    cluster.restart(&[0]).await;
    cluster.succeeds(0, "anchor setup", "is ready");
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
    let comment = postgres.sql("SELECT obj_description('lantern_anchors'::regclass)");
    assert!(comment.starts_with("Ours"));

    // Now it knows its table even with no row there.
    cluster.kill(&[0]);
    postgres.sql("TRUNCATE lantern_anchors");
    cluster.restart(&[0]).await;
    cluster.pay(&ALL, &cluster.run(1, 1..2, 1)).await;
}

#[tokio::test]
async fn a_lost_table_is_replaced_only_on_its_operators_word() {
    let (cluster, postgres) = anchored().await;
    postgres.sql("DROP TABLE lantern_anchors");
    cluster.logs(0, REFUSAL).await;
    cluster.refuses(0, "anchor setup", "--lost");
    cluster.succeeds(0, "anchor setup --lost", "is ready");
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
}

/// Bug Z1061.
#[tokio::test]
async fn two_tables_with_no_id_do_not_pass_for_each_other() {
    let (mut cluster, mut postgres) = anchored().await;
    cluster.kill(&ALL);
    drop_id(&cluster);
    postgres.sql(
        "COMMENT ON TABLE lantern_anchors IS NULL;
         CREATE SCHEMA other; CREATE TABLE other.lantern_anchors (LIKE lantern_anchors INCLUDING ALL)",
    );
    cluster.start(0, "");
    cluster.status(0).await;

    postgres.sql("ALTER ROLE lantern SET search_path = other");
    postgres.start("");
    cluster.logs(0, REFUSAL).await;
    assert_eq!(postgres.sql("TABLE other.lantern_anchors"), "");
}

/// Bugs Z1675 and Z1678.
#[tokio::test]
async fn only_enrolling_dates_a_key_file_and_the_id_holds_nothing_else() {
    let (cluster, postgres) = anchored().await;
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

/// Bug Z1721.
#[tokio::test]
async fn an_older_builds_key_file_outlives_its_disk_though_the_key_once_left_an_anchor() {
    let (mut cluster, postgres) = anchored().await;
    cluster.kill(&[0]);
    cluster.succeeds(0, "anchor leave", "has left");
    cluster.succeeds(0, "anchor enrol", "is enrolled");
    cluster.restart(&[0]).await;
    cluster.kill(&[0]);
    drop_id(&cluster);
    cluster.restart(&[0]).await;

    cluster.kill(&[0]);
    std::fs::remove_dir_all(cluster.path(0, "store")).unwrap();
    cluster.restart(&[0]).await;

    // An anchor from before the key left has no such note.
    cluster.kill(&[0]);
    std::fs::remove_dir_all(cluster.path(0, "store")).unwrap();
    postgres.sql("DELETE FROM lantern_anchors WHERE head IS NULL");
    cluster.start(0, "");
    cluster.logs(0, "has left this anchor").await;
}

/// Bug Z1446.
#[tokio::test]
async fn a_dump_from_before_setup_is_known_only_in_its_old_place_and_vouches_for_nothing() {
    let (mut cluster, postgres) = anchored().await;
    cluster.kill(&ALL);
    postgres.sql("COMMENT ON TABLE lantern_anchors IS NULL");
    drop_id(&cluster);
    cluster.succeeds(0, "anchor setup", "is ready");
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
