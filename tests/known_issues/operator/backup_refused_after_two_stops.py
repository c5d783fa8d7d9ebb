"""`backup` refuses its own directory for good after two planned stops.

--control has one planned stop between the backups.
"""
from .site_harness import IS_CONTROL, NAT, format_chain, report_result, run_in_namespaces


def run_case(site):
    config_path = site.write_config(format_chain([NAT]))
    site.start_local_cluster(config_path)
    backup = ["backup", "--state-dir", site.directory / "backup"]
    site.check_command(*backup)
    for _ in range(1 if IS_CONTROL else 2):
        site.check_command("down")
        site.start_local_cluster(config_path)
    exit_status = site.show_command(*backup).returncode
    return report_result("exit status 0 of the second backup", exit_status, exit_status == 0)


run_in_namespaces(run_case)
