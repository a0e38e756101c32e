"""Disk faults, aimed only at a file system that this script made, and ClickHouse as the project's own chdb server."""

import fcntl
import glob
import os
import shutil
import struct
import subprocess
import sys
import time

from lib import PROCS, Proc, path, session, until


def sh(*argv):
    return subprocess.run(argv, check=True, capture_output=True, text=True).stdout


class Disk:
    """An ext4 on a loop device, mounted at `at` in this script's own mount namespace."""

    def __init__(self, at, mib=256):
        self.at, self.image = at, at + ".img"
        old = os.path.exists(at)
        if old:
            os.rename(at, at + ".old")
        os.mkdir(at)
        open(self.image, "w").truncate(mib << 20)
        sh("mkfs.ext4", "-q", "-m0", "-b4096", self.image)
        self.mount()
        os.rmdir(at + "/lost+found")
        if old:
            sh("cp", "-a", at + ".old/.", at)
            shutil.rmtree(at + ".old")
        self.sync()

    def mount(self):
        sh("mount", "-o", "loop", self.image, self.at)

    def sync(self):
        sh("sync", "-f", self.at)

    def cut(self, then=lambda: None):
        """A power cut: nothing more reaches the disk. `then` ends its users. It is then mounted again."""
        fd = os.open(self.at, os.O_RDONLY)
        assert os.path.ismount(self.at) and os.major(os.fstat(fd).st_dev) == 7, "not our loop device"
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))
        os.close(fd)
        then()  # EXT4_IOC_SHUTDOWN, NOLOGFLUSH
        until(lambda: subprocess.run(["umount", self.at], capture_output=True).returncode == 0, 20, "umount")
        self.mount()

    def fill(self):
        assert os.path.ismount(self.at)
        subprocess.run(["fallocate", "-l", "4G", self.at + "/filler"], capture_output=True)
        subprocess.run(["dd", "if=/dev/zero", f"of={self.at}/filler2", "bs=4k"], capture_output=True)

    def free(self):
        [os.remove(it) for it in glob.glob(self.at + "/filler*")]


def inject(proc, calls, what, seconds):
    tracer = Proc(
        "strace", ["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(proc.p.pid), "-e", "trace=" + calls, "-e", f"inject={calls}:{what}"]
    ).start()
    PROCS.insert(0, tracer)
    time.sleep(seconds)
    tracer.p.terminate()
    tracer.p.wait()


class House(Proc):
    """Needs `pip install chdb`, in this Python or in $CHDB_PYTHON."""

    def __init__(self, name, port):
        self.port, self.data, self.url = port, path(name), f"http://127.0.0.1:{port}/lantern"
        os.makedirs(self.data, exist_ok=True)
        super().__init__(
            name,
            [os.environ.get("CHDB_PYTHON", sys.executable), os.environ["LANTERN_SRC"] + "/scripts/chdb-server.py", self.data, str(port)],
        )

    def start(self):
        super().start()
        until(lambda: not self.alive() or self.sql("SELECT 1", "default"), 60, "chdb")
        assert self.alive(), self.output()[-300:]
        return self

    def sql(self, text, database="lantern"):
        return session().post(f"http://127.0.0.1:{self.port}/?database={database}", data=text, timeout=60).text
