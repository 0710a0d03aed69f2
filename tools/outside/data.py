"""The commands that read, change and move a map, while nodes fail. Catalogue.java makes the map."""
import json, subprocess
from overlaps import Overlaps
from rig import Stuck

KEYS, SHELVES = 3000, 4


class Data(Overlaps):
    def imports_in_chaos(self):
        """Each command is repeated until it succeeds, and every answer is compared with what has been imported."""
        self._open_catalogue()
        for _ in range(2):
            self._in_chaos(self._import_some, self._compare)
        self._import_a_bad_line()
        self._compare()

    def spread_in_chaos(self):
        """The ordinary load's maps are spread too, and the judge follows their keys as ever."""
        self._open_catalogue()
        self._import_some()
        added = self._add_node()
        self.rig.await_whole()
        with self._beside("keys"):
            self._in_chaos(lambda: self._insist("spread"), lambda: self._compare("D80"))
        self._compare("D80")
        self._retire(added)

    def looking_in_chaos(self):
        """The judge's other checks show whether `top` and `du` change an answer, or keep garbage."""
        with self._beside("slates"):
            self._in_chaos(*[lambda command=command: self._look(command) for command in ("top", "du")])
        for command in "top", "du":
            self._require(self._run(command).returncode == 0, "D82", f"{command} failed on a whole cluster")

    def _look(self, command):
        done = self._run(command)
        self._require("Exception" not in done.stderr, "D82", f"{command} crashed: {done.stderr[:300]}")

    def _open_catalogue(self):
        """A restore may have taken it back in time, so it begins from what is there."""
        self.rig.stop(self.rig.run("catalogue"))
        self.catalogue = self._entries("scan", "catalogue")

    def _in_chaos(self, *steps):
        ended = []
        with self._meanwhile(lambda: ended.extend([step() for step in steps])) as is_over:
            self._chaos(8, "pause cut kill", spare=self.programs, until=is_over)
        self.rig.await_whole()
        if not ended: raise Stuck("a command failed again and again: see commands.log")

    def _run(self, *words, lines=()):
        rig = self.rig
        secured = [f"--credentials={rig.credentials}/operator"] if rig.credentials else []
        done = subprocess.run([f"{rig.release}/driftwood", *words, *secured, f"--seeds={rig.present_name()}@{rig.seeds}"], input="".join(f"{line}\n" for line in lines),
                              capture_output=True, text=True, timeout=200)
        with open(f"{rig.home}/commands.log", "a") as log:
            print("$ driftwood", *words, f"\nexit {done.returncode}\n{done.stderr}", file=log)
        return done

    def _insist(self, *words, lines=()):
        for _ in range(12):
            done = self._run(*words, lines=lines)
            if done.returncode == 0: return done.stdout
        raise Stuck(f"driftwood {words[0]} failed twelve times: see commands.log")

    def _entries(self, *words):
        lines = [json.loads(line) for line in self._insist(*words).splitlines()]
        entries = {line["key"]: line["value"] for line in lines}
        self._require(len(entries) == len(lines), "D81 B9", f"{words[0]} gave a key twice, though nobody wrote")
        return entries

    def _change(self, key):
        """A line that removes the key, gives a part of its value, or gives all of it. The model follows."""
        kind, value = self.dice.randrange(4), {"version": self.dice.getrandbits(63), "shelf": self.dice.randrange(SHELVES)}
        if kind == 0:
            self.catalogue.pop(key, None)
            return json.dumps({"key": key, "gone": True})
        if kind > 1 or key not in self.catalogue:
            value |= {"name": f'Göteborg "{key}"\n', "weight": self.dice.random() * 10.0 ** self.dice.randint(-300, 300), "labels": ["é" * n for n in range(self.dice.randrange(4))]}
        self.catalogue[key] = self.catalogue.get(key, {}) | value
        return json.dumps({"key": key, "value": value})

    def _import_some(self):
        self._insist("import", "--map=catalogue", "-", lines=[self._change(key) for key in self.dice.sample(range(KEYS), KEYS // 2)])

    def _import_a_bad_line(self):
        before = [self._change(key) for key in range(500)]
        after = [json.dumps({"key": key, "gone": True}) for key in range(500, 1000)]
        done = self._run("import", "--map=catalogue", "-", lines=before + ['{"key": 1, "value": {"shelf": "top"}}'] + after)
        self._require(done.returncode != 0 and "501" in done.stderr, "D81", f"an import did not name its bad line: {done.stderr[:300]}")

    def _compare(self, promise="D81"):
        shelf = self.dice.randrange(SHELVES)
        on_shelf = {key: value for key, value in self.catalogue.items() if value["shelf"] == shelf}
        for words, wanted in (self.dice.choice([["scan", "catalogue"], ["export", "--map=catalogue"]]), self.catalogue), (["find", "catalogue", "shelf", str(shelf)], on_shelf):
            found = self._entries(*words)
            wrong = sorted(key for key in found.keys() | wanted.keys() if found.get(key) != wanted.get(key))
            self._require(not wrong, promise + " B9", f"{words[0]} differs from what was imported in {len(wrong)} keys: {[(key, found.get(key), wanted.get(key)) for key in wrong[:2]]}")
