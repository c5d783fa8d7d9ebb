"""An update replaces libmagic's database on all servers, and later the power fails.

Afterwards packets must pass, or else the planned stop that `status` advises must be able to start.
--control updates nothing.
"""

from .servers import IS_CONTROL, Site, log, poll_until, report_result

from ..sandbox import run_main


def run_case(directory):
    site = Site(directory)
    site.follow_page()
    for server in site.servers.values() if not IS_CONTROL else ():
        # As dpkg does, it renames the new file. One description differs.
        server.run(
            """path=$(readlink -f /usr/share/misc/magic.mgc)
                      sed 's/Zip archive/ZIP archive/' $path >$path.new
                      mv $path.new $path"""
        )
    log("health after the update:", site.first.get_status()["health"])
    site.cut_power()
    expected = "answered pings or a successful `save`"
    if poll_until(site.is_ping_answered, 45):
        return report_result(expected, "answered pings", True)
    status = site.first.get_status()
    log("health:", status["health"], "last problem:", status["problems"][-1])
    log("recover:", site.first.run("chainkeeper recover", check=False).stdout.strip())
    result = site.first.run("chainkeeper save --state-dir saved --timeout 30s", check=False)
    return report_result(
        expected,
        f"no answer for 45 s, and from `save` status {result.returncode}"
        f" {result.stderr.strip()}",
        result.returncode == 0,
    )


run_main(run_case)
