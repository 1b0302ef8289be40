"""Forks, exits, kills and signals. Nothing is committed here unless somebody syncs."""

import itertools
import multiprocessing
import os
import signal
import subprocess
import sys
import threading

import pytest
from conftest import CONFIG, MOUNT, OTHER, cli, eventually, found_elsewhere, paused, pid, script

import shoal


def ends_well(child):
    assert (*child.communicate(), child.returncode) == ("", "", 0)


def test_a_child_neither_uses_nor_ends_what_its_parent_has_open(own):
    child = script(f"""
        import pytest
        node, mount = shoal.Node({CONFIG!r}), shoal.Mount({MOUNT!r})
        node.ingest((f"{own}/{{n}}", b"", {{"{own}": 1}}) for n in range(1000))
        searches = [node.search("{own}=1"), mount.search("{own}=1")]
        if os.fork() == 0:
            pytest.raises(RuntimeError, node.sync).match("fork")
            pytest.raises(RuntimeError, shoal.Node, {CONFIG!r}).match("spawn")
            for search in searches:
                pytest.raises(RuntimeError, list, search).match("fork")
            assert mount.count("{own}=1") == 1000
            sys.exit()
        assert os.wait()[1] == 0
        assert [len(list(search)) for search in searches] == [1000, 1000]
        node.write("{own}/last", b"", {{"{own}": 2}})
    """)
    ends_well(child)
    assert found_elsewhere(f"{own}=2") == [f"{own}/last"]


def ingest_a_share(own, share):
    with shoal.Node(CONFIG) as node:
        return node.ingest((f"{own}/{share}/{n}", b"", {own: 1}) for n in range(200))


def test_forked_workers_each_join_and_a_closed_node_leaves_no_thread(own):
    threads = lambda: len(os.listdir("/proc/self/task"))
    before = threads()
    ingest_a_share(own, "parent")
    eventually(lambda: threads() <= before)
    with multiprocessing.get_context("fork").Pool(3) as pool:
        assert pool.starmap(ingest_a_share, [(own, share) for share in range(6)]) == [200] * 6
    assert len(found_elsewhere(f"{own}=1")) == 1400


def test_an_exit_waits_for_no_search_and_no_thread(opener, own):
    child = script(f"""
        import itertools, threading
        volume = {opener}
        volume.ingest((f"{own}/{{n}}", b"", {{"{own}": 1}}) for n in range(1000))
        unfinished = volume.search("{own}=1")
        next(unfinished)
        def search_for_ever():
            try:
                while True:
                    volume.count("{own}=1")
            except (ValueError, OSError):
                pass
        threading.Thread(target=search_for_ever, daemon=True).start()
    """)
    ends_well(child)


def test_a_killed_ingest_leaves_whole_files_and_is_finished_by_running_it_again(opener, own):
    os.mkfifo(own)
    files = f'(("{own}/" + str(n), source if n == 50 else b"small", {{"{own}": n}}) for n in range(100))'
    child = script(f"import pathlib; source = pathlib.Path({own!r}); {opener}.ingest({files})")
    with open(own, "wb", buffering=0) as pipe:
        # A pipe holds little, so most of this is in the volume. Listing has the writer commit it.
        pipe.write(bytes(4 << 20))
        assert len(os.listdir(OTHER / own)) == 50
        child.kill()
        child.wait()
    with eval(opener) as volume:
        assert volume.ingest(eval(files, {"source": b"whole"}), skip_existing=True) == 50
    assert (OTHER / own / "50").read_bytes() == b"whole" and len(found_elsewhere(f"has {own}")) == 100


@pytest.mark.parametrize("saving", ["volume.sync()", "volume.close()", "volume.ingest([])"])
def test_what_was_synced_is_in_the_index(volume, own, saving):
    volume.write(own, b"")
    volume.sync()
    judge = shoal.Node(CONFIG)
    volume.tag(own, {own: 1})
    assert judge.count({own: 1}) == 0
    eval(saving)
    assert judge.count({own: 1}) == 1
    judge.close()


def test_a_wait_lets_other_threads_run_and_ends_with_an_interrupt(opener, volume, own):
    volume.ingest((f"{own}/{n}", b"", {own: 1}) for n in range(10))
    (OTHER / own / "locked elsewhere").touch()
    with paused("node-0" if "Mount" in opener else "server-0"):
        search = volume.search(f"{own}=1")
        waits = [lambda: next(search), lambda: volume.count(f"{own}=1")]
        if "Node" in opener:
            waits += [lambda: volume.tags(f"{own}/locked elsewhere"), lambda: shoal.Node(CONFIG, timeout=None)]
            waits += [lambda: volume.ingest((f"{own}/more/{n}", b"", {}) for n in itertools.count())]
        for wait in waits:
            with pytest.raises(KeyboardInterrupt):
                threading.Timer(0.1, os.kill, (os.getpid(), signal.SIGINT)).start()
                wait()
    assert sorted(int(path.name) for path in search) == list(range(10))


def test_a_close_saves_though_an_earlier_one_was_interrupted(own):
    node = shoal.Node(CONFIG)
    node.write(own, b"precious")
    with paused("server-0"):
        for _ in range(2):
            with pytest.raises(KeyboardInterrupt):
                timer = threading.Timer(0.1, os.kill, (os.getpid(), signal.SIGINT))
                timer.start(), node.close(), timer.cancel()
    node.close()
    assert (OTHER / own).read_bytes() == b"precious"


@pytest.mark.parametrize("method", ["fork", "forkserver", "spawn"])
def test_a_worker_saves_the_node_that_it_leaves_open(own, tmp_path, method):
    (job := tmp_path / "job.py").write_text(f"""if True:
        import multiprocessing, shoal, threading
        def work():
            global node
            node = shoal.Node({CONFIG!r})
            node.write("{own}/early", b"", {{"{own}": 1}})
            def write_late():
                threading.main_thread().join(), node.write("{own}/late", b"", {{"{own}": 1}})
            threading.Thread(target=write_late).start()
        if __name__ == "__main__":
            worker = multiprocessing.get_context("{method}").Process(target=work)
            worker.start(), worker.join()
    """)
    subprocess.run([sys.executable, job], check=True)
    assert found_elsewhere(f"{own}=1") == [f"{own}/early", f"{own}/late"]


@pytest.mark.parametrize("method", ["fork", "forkserver", "spawn"])
def test_a_worker_saves_a_node_that_a_thread_makes_after_its_target_has_returned(own, tmp_path, method):
    (job := tmp_path / "job.py").write_text(f"""if True:
        import multiprocessing, shoal, threading
        def write_late():
            global node
            threading.main_thread().join()
            node = shoal.Node({CONFIG!r})
            node.write("{own}", b"", {{"{own}": 1}})
        def work():
            threading.Thread(target=write_late).start()
        if __name__ == "__main__":
            worker = multiprocessing.get_context("{method}").Process(target=work)
            worker.start(), worker.join()
    """)
    subprocess.run([sys.executable, job], check=True)
    assert found_elsewhere(f"{own}=1") == [own]


def test_a_spawned_workers_exit_handler_still_has_its_node(own, tmp_path):
    (job := tmp_path / "job.py").write_text(f"""if True:
        import atexit, multiprocessing, shoal
        def work():
            atexit.register(shoal.Node({CONFIG!r}).write, "{own}", b"", {{"{own}": 1}})
        if __name__ == "__main__":
            worker = multiprocessing.get_context("spawn").Process(target=work)
            worker.start(), worker.join()
    """)
    subprocess.run([sys.executable, job], check=True)
    assert found_elsewhere(f"{own}=1") == [own]


@pytest.mark.parametrize("call", ["Index", "xattrs"])
def test_an_exit_is_clean_while_a_daemon_thread_converts_an_argument(call):
    child = script(f"""
        import collections, threading, time
        inside = threading.Event()
        class Endless(collections.UserDict):
            def keys(self):
                inside.set()
                while True:
                    time.sleep(0.001)
            __fspath__ = keys
        class SlowExit:
            def __del__(self, sleep=time.sleep):
                sleep(0.2)
        sys.slow_exit = SlowExit()
        threading.Thread(target=shoal._native.{call}, args=[Endless()], daemon=True).start()
        assert inside.wait(30)
    """)
    ends_well(child)


def test_an_exit_gives_up_on_a_cluster_that_is_gone_and_says_so(own):
    child = script(f"node = shoal.Node({CONFIG!r}); node.write('{own}', b''); print(); input()")
    child.stdout.readline()
    with paused("server-0"):
        pytest.raises(TimeoutError, shoal.Node, CONFIG, timeout=0.1)
        assert "may be lost" in child.communicate("\n")[1]


def test_a_sync_fails_if_the_mount_died_with_the_changes(own):
    volume = shoal.Mount(MOUNT)
    volume.write(own, b"")
    os.kill(node := pid("node-0"), signal.SIGKILL)
    eventually(lambda: cli("restart", "--dir", "D", "node-0") is None or pid("node-0") != node)
    pytest.raises(OSError, volume.close)
    pytest.raises(OSError, volume.close)


def test_a_node_refuses_a_volume_that_its_machine_has_seen_further_on():
    def shell(commands):
        subprocess.run(["bash", "-ec", commands], check=True)

    up, down = "shoal up --dir E --nodes 0 --servers 1 --size 64MiB", "shoal down --dir E"
    try:
        shell(f"{up}; {down}; mkdir backup; cp -a E/{{store,seen,stores-seen}} backup; {up}")
        with shoal.Node("E/shoal.toml") as node:
            node.ingest([("precious", b"", {})])
        # The other witnesses go back too.
        shell(f"{down}; rm -r E/{{store,seen,stores-seen}}; cp -a backup/* E; {up}")
        pytest.raises(OSError, shoal.Node, "E/shoal.toml").match("this disk is old")
        shell(f"{down}; {up} --claim restore")
        shoal.Node("E/shoal.toml").close()
    finally:
        shell(down)
