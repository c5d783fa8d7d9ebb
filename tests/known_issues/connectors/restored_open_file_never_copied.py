"""After a restart on a backup that was made while it ran, a collector never seals that backup's
open file, nor gives it to a peer.

The backup copies the files in the order of their names, as rsync does, and records arrive
meanwhile. A second collector then starts empty. In the control no record arrives during the backup.
"""

import shutil
import time

from .harness import IS_CONTROL, START, Deployment, make_config, poll_until, run_case


def list_session_ids(cluster, name):
    return {
        event["session_id"]
        for event in cluster.list_events(
            "--type=accounting", "--events-dir", cluster.directory / name
        )
    }


def check_copies(directory):
    cluster = Deployment(directory)
    cluster.start_cluster(make_config())
    cluster.start_collector("first")
    cluster.start_listener()
    session_ids = {f"session-{index}" for index in range(100)}
    for index, session_id in enumerate(session_ids):
        cluster.report_session(START, session_id, f"100.64.0.{index}", user="alice")
    cluster.displace_retained_events()
    time.sleep(2)
    (directory / "backup").mkdir()
    for path in sorted((directory / "first").iterdir()):
        if path.suffix == ".partial":
            continue
        shutil.copy2(path, directory / "backup")
        if path.name == "checkpoint" and not IS_CONTROL:
            cluster.report_session(START, "during-backup", "100.64.1.1", user="bob")
            time.sleep(1)
    cluster.kill_processes("first")
    shutil.rmtree(directory / "first")
    (directory / "backup").rename(directory / "first")
    cluster.start_collector("first")
    time.sleep(3)
    cluster.start_collector("second")
    time.sleep(3)
    poll_until(lambda: session_ids <= list_session_ids(cluster, "second"), 70, interval_seconds=1)
    status = cluster.get_status()
    print(
        status["health"],
        status["problems"],
        sorted(path.name for path in (directory / "first").glob("events-*")),
    )
    describe_counts = "{} records at the first collector and {} at the second".format
    return describe_counts(100, 100), describe_counts(
        *(len(session_ids & list_session_ids(cluster, name)) for name in ("first", "second"))
    )


run_case(check_copies)
