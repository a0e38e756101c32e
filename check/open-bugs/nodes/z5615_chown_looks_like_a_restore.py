"""Z5615. `chown -R` on an anchor's files, to the owner that they have, stops its validator's votes."""

import subprocess

from rig import Postgres, main, need, wait


def story(net):
    server = Postgres(net, "pg", 11900)
    server.sql("GRANT EXECUTE ON FUNCTION pg_stat_file(text, boolean) TO lantern")
    net.found(settings={"anchor": server.url}).start()
    need(net.all_vote(60), "they did not all vote")

    def one_stops():
        return wait(lambda: not all(it.is_voting() for it in net.validators), 8)

    need(not one_stops(), "one stopped with no cause")
    if not net.control:
        subprocess.run(["chown", "-R", "--reference", server.dir, server.dir], check=True)
    return bool(one_stops())


main(story)
