"""The run of scripts/set-crash-points: a power cut at each change of a set's files.

The set is on an ext4 file system that loses its unflushed data. CrashPointTest covers the store
nodes' disks and etcd.
"""

import fcntl
import os
import shutil
import struct
import subprocess
from itertools import count

from ..blackbox.fixture import Argument, wait_until
from ..blackbox.record import parse_json_lines
from . import power_cut_test

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
# Stops the process after that many calls, none of which it uses for its sockets or its log.
LIBRARY_SOURCE = """
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static _Atomic int call_count;
static long count_call(long result) {
  if (call_count++ == atoi(getenv("CRASH_POINT"))) kill(getpid(), SIGSTOP);
  return result;
}
ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  return count_call(syscall(SYS_pwrite64, file, bytes, size, offset));
}
int fsync(int file) { return count_call(syscall(SYS_fsync, file)); }
int fdatasync(int file) { return count_call(syscall(SYS_fdatasync, file)); }
int rename(const char* from, const char* to) { return count_call(syscall(SYS_rename, from, to)); }
"""


class SetCrashPoints(power_cut_test.SiteTest):
    def setUp(self) -> None:
        super().setUp()
        self.config_path.write_text(power_cut_test.CONFIG.replace(
            '"scan_detector"', '"scan_detector"\nblock_duration = "1h"'))  # Beyond the run's end.
        self.library_path = self.directory / "stop.so"
        subprocess.run(["clang-16", "-shared", "-fPIC", "-xc", "-", "-o", self.library_path],
                       input=LIBRARY_SOURCE, text=True, check=True)
        self.image_path, self.disk_path = self.directory / "disk.img", self.directory / "disk"
        self.disk_path.mkdir()
        subprocess.run(["mkfs.ext4", "-q", self.image_path, "64M"], check=True)
        self.mount_disk()
        self.addCleanup(subprocess.check_call, ["umount", "--lazy", self.disk_path])

    def mount_disk(self) -> None:
        subprocess.run(["mount", "-o", "loop,commit=600", self.image_path, self.disk_path],
                       check=True)

    def cut_power(self) -> None:
        descriptor = os.open(self.disk_path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        self.kill_processes(*self.pids)
        self.pids.clear()
        wait_until(lambda: subprocess.call(["umount", self.disk_path]) == 0, "the disk was unused")
        self.mount_disk()

    def run_with_cut(self, point: int, *arguments: Argument) -> bool:
        """Cuts the power at `point` and repeats the command. Returns False if it ends before."""
        self.environment |= {"LD_PRELOAD": str(self.library_path), "CRASH_POINT": str(point)}
        process = self.start_command("interrupted", *arguments)
        del self.environment["LD_PRELOAD"]
        result = os.waitid(os.P_PID, process.pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
        if result is None or result.si_code != os.CLD_STOPPED:
            self.assertEqual(process.wait(), 0, (self.directory / "interrupted.log").read_text())
            return False
        self.pids["interrupted"] = process.pid
        self.cut_power()
        self.start_site()
        if arguments[0] == "save":
            self.wait_for_status(lambda status: status.get("redundant"), "the groups restarted")
        self.run_command(*arguments)
        print(f"{arguments[0]} completed after a cut at point {point}", flush=True)
        return True

    def test_loses_no_confirmed_change(self) -> None:
        state_directory = self.disk_path / "state"
        self.etcd_urls = self.reserve_etcd_urls()
        self.start_site()
        self.run_command("init", "--config", self.config_path)
        for point in count():
            self.block_address()
            has_cut = self.run_with_cut(point, "save", "--state-dir", state_directory)
            self.cut_power()
            shutil.rmtree(self.directory / "etcd-0")
            self.start_site()
            has_cut |= self.run_with_cut(point, "init", "--config", self.config_path,
                                         "--state-dir", state_directory)
            rows = parse_json_lines(self.run_command("state", "--json"))
            self.assertEqual({row["key"] for row in rows if row["table"] == "blocks"},
                             self.blocked_addresses)
            if not has_cut:
                self.assertGreater(point, 0)
                return
