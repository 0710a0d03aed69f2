"""Backups of a cluster that is under load, and what the history is once one has been restored."""
import json, os, re, threading, time
import manual
from calls import IN_DOUBT, life
from nemesis import Nemesis
from rig import Stuck, now


class Backups(Nemesis):
    def backup_under_load(self):
        with self._beside("accounts"), self._expect("no failure", "D29"):
            span = self._back_up()
        if not span: raise Stuck("backup failed with no fault: see commands.log")
        self._restore_elsewhere(span)

    def backup_read_with_no_cluster(self):
        """A program reads every key of the backup itself, and must find what the restored cluster then has."""
        span = self._back_up()
        if not span: raise Stuck("backup failed with no fault: see commands.log")
        self._restore_elsewhere(span, first=self._read_the_backup)

    def _read_the_backup(self):
        rig = self.rig
        part = f"{rig.home}/data-backup/" + self.dice.choice(sorted(os.listdir(f"{rig.home}/data-backup")))
        os.rename(part, f"{rig.home}/data-part")
        self._require(not manual.passes_as_a_backup(rig), "D34", "a partial backup was passed")
        os.rename(f"{rig.home}/data-part", part)
        self._require(manual.passes_as_a_backup(rig), "D34", "a whole backup was refused")
        lines = manual.export(rig)
        named = {ref for line in lines for ref in re.findall(r'"(\d+:\d+:\d+)"', line)}
        self._require(named and named == {line["ref"] for line in map(json.loads, lines) if "root" not in line}, "D34", "an export names an object that it lacks")
        self._read_everything("report")

    def _read_everything(self, mode):
        reader = self.rig.run(mode)
        self.rig.stop(reader, seconds=300)
        self.notes[mode] = reader.life

    def backup_under_faults(self):
        """One node after another is killed, paused or cut off while the command runs. It may give up, and must then succeed on a whole cluster."""
        spans = []
        command = threading.Thread(target=lambda: spans.append(self._back_up()))
        with self._beside("accounts"):
            command.start()
            for _ in range(3):
                self._hold(0.3, 2)
                self._disturb(self._victim())
                self.rig.await_whole()
                if not command.is_alive(): break
            command.join()
            span = self._backup_at_last(*spans)
        self._restore_elsewhere(span)

    def _backup_at_last(self, span):
        self.notes["gave_up"] = not span
        span = span or self._back_up()
        if not span: raise Stuck("backup failed on a cluster that was whole again: see commands.log")
        return span

    def _back_up(self):
        start = now()
        return [start, now()] if manual.back_up_online(self.rig) else None

    def _restore_elsewhere(self, span, first=lambda: None):
        """On another number of nodes, at new addresses. All of it is read before any load runs. Then the cluster gets its old size back."""
        rig, size = self.rig, len(self.nodes)
        rig.stop_everything()
        self.notes.update(also="D28", backup=span, last_life=rig.lives, restored_on=size + self.dice.choice([-2, -1, 1]))
        for node in list(self.nodes):
            self._remove_node(node)
        self.nodes += [self._new_box() for _ in range(self.notes["restored_on"])]
        first()
        manual.restore_by_a_plan(rig)
        rig.start_programs(first=lambda: self._read_everything("survey"))
        time.sleep(5)
        while len(self.nodes) < size:
            self._add_node()
        self._retire(*self.nodes[size:])


def as_restored(calls, fault):
    """The history that a restored cluster goes on from. The backup's instant is within the command's time, and after the start of every write that it turns out to hold.
    What had ended by then stands. What began after the command never happened. Any call between is in doubt, as if its program had been killed."""
    (earliest, latest), is_old = fault["backup"], lambda c: life(c) <= fault["last_life"]
    held = {version for c in calls if not is_old(c) and c["outcome"] == "done" for version in [*c.get("r", {}).values(), c.get("got")]}
    instant = max([earliest] + [c["start"] for c in calls if is_old(c) and c["id"] in held and c["start"] < latest])

    def in_doubt(c):
        doubt = {field: value for field, value in c.items() if field not in ("count", "got", "lease", "batch")}
        if "got" in c: doubt["saw"] = c["got"]
        if c["outcome"] in ("done",) + IN_DOUBT: doubt["outcome"] = "pending"
        elif c["outcome"] == "declined": doubt["outcome"] = "refused"
        return doubt

    return [c if not is_old(c) or c["end"] < instant else in_doubt(c) for c in calls if not is_old(c) or c["start"] < latest]
