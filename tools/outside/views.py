"""Views that are taken and read while nodes fail, or their server does. Views.java is the load."""
import contextlib, glob, json, os, resource, shutil, subprocess, threading, time
from collections.abc import Callable, Iterator
import manual
from nemesis import Nemesis
from rig import Box, Stuck


class Views(Nemesis):
    view_box: Box | None = None

    def views_beside_failing_nodes(self) -> None:
        """A node joins and the maps are spread to it, while others are killed, paused and cut off."""
        with self._viewing():
            added = self._add_node()
            self.rig.await_whole()
            spread = threading.Thread(target=self.rig.command, args=["spread"])
            spread.start()
            for _ in range(6):
                self._await_a_copy()
                self._disturb(self._victim())
                self.rig.await_whole()
                self._await_a_report()
            spread.join()
            self._check_exports()
        self._retire(added)

    def view_server_fails(self) -> None:
        """None of it may cost a writer a call, or keep a cycle from ending."""
        troubles: list[Callable[[], None]] = [self._kill_server, self._pause_server, self._cut_server, self._fill_disk, self._drop_views, self._damage_views]
        self.rig.hurry(True)
        with self._viewing(), self._expect("no failure", "D77", load="register"), self._expect("completing", "D77"):
            for trouble in self.dice.sample(troubles, len(troubles)):
                self._await_a_copy()
                self._hold(0, 2)
                trouble()
                self._await_a_report()

    @contextlib.contextmanager
    def _viewing(self) -> Iterator[None]:
        self.server = self.view_box = self.view_box or Box(self.rig, 130)
        manual.serve_views(self.rig, self.server)
        with self._beside("views") as self.reader:
            self._await_a_report()
            yield
        self.rig.kill(self.server)
        shutil.rmtree(self.server.data)

    def _await_a_copy(self) -> None:
        self._await(lambda: glob.glob(f"{self.server.data}/next-view/shard-*"), 10)

    def _await_a_report(self) -> None:
        def reports() -> int:
            with open(f"{self.rig.home}/calls-{self.reader.life}.jsonl") as calls:
                return sum('"op":"report"' in line and '"outcome":"done"' in line for line in calls)

        before = reports()
        for _ in range(240):
            time.sleep(0.5)
            if self.server.process.poll() is not None: raise Stuck("the view server exited by itself")
            if reports() > before: return
        raise Stuck("no report has been made in two minutes")

    def _kill_server(self) -> None:
        self.rig.kill(self.server)
        self._hold(0, 4)
        manual.serve_views(self.rig, self.server)

    def _pause_server(self) -> None:
        self.server.pause()
        self._hold(1, 20)
        self.server.resume()

    def _cut_server(self) -> None:
        self.server.deaf_to(self.nodes)
        self._hold(1, 20)
        self.server.drop()

    def _fill_disk(self) -> None:
        """No file of its can grow past a megabyte."""
        resource.prlimit(self.server.process.pid, resource.RLIMIT_FSIZE, (1 << 20, resource.RLIM_INFINITY))
        self._hold(5, 10)
        resource.prlimit(self.server.process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))

    def _drop_views(self) -> None:
        for instant in manual.views_in(self.server):
            manual.on_a_view(self.rig, self.server, "drop", instant)

    def _damage_views(self) -> None:
        for name in glob.glob(f"{self.server.data}/view-*/shard-*"):
            with contextlib.suppress(FileNotFoundError), open(name, "r+b") as file:
                for offset in range(self.dice.randrange(20_000), os.fstat(file.fileno()).st_size, 20_000):
                    os.pwrite(file.fileno(), b"rot", offset)

    def _check_exports(self) -> None:
        def export(*words: str) -> dict[str, dict[str, object]]:
            said = subprocess.run([f"{self.rig.release}/driftwood", "export", "--map=lots", *words], check=True, stdout=subprocess.PIPE, text=True).stdout
            return {str(line["key"]): line for line in map(json.loads, said.splitlines())}

        (first, earlier), *_, (last, later) = manual.views_in(self.server).items()
        kept = [manual.on_a_view(self.rig, self.server, "keep", instant) for instant in (first, last)]
        if not all(kept): return self._check_exports()
        changed = {**export("--from", earlier), **export("--from", later, "--since", earlier)}
        self._require({key: line for key, line in changed.items() if "gone" not in line} == export("--from", later), "D76", "an export's changes do not lead to the later export")
