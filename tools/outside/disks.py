"""Faults of disks: lost, old, damaged, failing, tight, and without power."""
import contextlib, glob, os, signal, time
from nemesis import Nemesis
from rig import Stuck


class Disks(Nemesis):
    def empty_disk(self):
        self._restart_on_a_lost_disk(self._victim())

    def old_disk(self):
        node = self._victim()
        self._copy_disk(node)
        self._restart_on_a_lost_disk(node)

    def old_disk_of_a_stopped_node(self):
        """One directory of a backup is copied back, which is no restore."""
        node = self._victim()
        self.rig.kill(node, how=signal.SIGTERM)
        self._set_aside_a_copy(node)
        self.rig.start(node)
        self.rig.await_whole()
        self._hold(1, 3)
        self._restart_on_a_lost_disk(node)

    def lost_disk_behind_cut(self):
        """A and B confirm writes without C. Then A forgets them, and only A and C can talk."""
        shard, (a, b, c) = self._shard()
        if self.dice.random() < 0.7: self._copy_disk(a)
        self._cut([c])
        self._hold(2, 3)
        self.rig.kill(a)
        self._cut([b])
        self._lose_disk(a)
        with self._expect("refusals", "B10 G8", shard=shard):
            self.rig.start(a)
            self._hold(6, 8)
        self._mend()

    def lost_disk_and_power_cut(self):
        node = self._victim()
        if self.dice.random() < 0.5: self._copy_disk(node)
        self._cut_power()
        self._lose_disk(node)
        self._restart(self.nodes)

    def kill_during_refill(self):
        """One disk is lost. While it is being filled again, another node of its shard dies, and comes back on its own disk."""
        a, b, c = self.dice.sample(self._shard()[1], 3)
        behind = [c] * self.dice.randrange(2)
        self.rig.kill(*behind)
        self._hold(1, 2)
        self.rig.kill(a)
        self._lose_disk(a)
        self.rig.start(a, *behind)
        a.disk("s")
        self._hold(1.5, 4)
        self.rig.kill(b)
        a.disk("-")
        self._hold(0, 4)
        self.rig.start(b)

    def damaged_disk(self):
        node = self._victim()
        self.rig.kill(node)
        self.notes["lost_disk"] = node.number
        files = sorted(name for name in glob.glob(node.data + "/*") if os.path.getsize(name) > 8192 and "reserve" not in name)
        for name in self.dice.sample(files, min(3, len(files))):
            with open(name, "r+b") as f:
                f.seek(int(os.path.getsize(name) * self.dice.random() ** 3))
                f.write(self.dice.randbytes(64))
        self.rig.start(node)

    def damaged_while_running(self):
        """Some of a running node's files are spoilt, cut short or deleted. It may mend them. Then it restarts, which must find the rest."""
        node = self._victim()
        self.notes["lost_disk"] = node.number
        files = sorted(name for name in glob.glob(node.data + "/*") if os.path.basename(name) not in ("lock", "in-use", "reserve"))
        for name in self.dice.sample(files, min(self.dice.choice([2, 6, 100]), len(files))):
            with contextlib.suppress(FileNotFoundError), open(name, "r+b") as f:
                at, how = int(os.path.getsize(name) * self.dice.random() ** 3), self.dice.randrange(3)
                if how == 0: os.remove(name)
                elif how == 1: f.truncate(at)
                else: os.pwrite(f.fileno(), self.dice.randbytes(64), at)
        with self._expect("serving", "D7"), self._unnoticed():
            self._hold(5, 20)
        if node.process.poll() is not None: raise Stuck(f"node {node.number} exited by itself, with {node.process.returncode}")
        self.rig.kill(node)
        self.rig.start(node)

    def hung_disk(self):
        self._bad_disk("h")

    def failing_disk(self):
        self._bad_disk(self.dice.choice("efrs"))

    def slow_disks(self):
        """Every disk is slow, and meanwhile a node restarts."""
        for node in self.nodes:
            node.disk("v")
        self._hold(2, 4)
        node = self._victim()
        self.rig.kill(node)
        self._hold(4, 6)
        self.rig.start(node)
        self._hold(4, 6)
        for node in self.nodes:
            node.disk("-")

    def slow_disk_beside_a_dead_node(self):
        """Their shard can't do without the slow one."""
        dead, slow = self.dice.sample(self._shard()[1], 2)
        self.rig.kill(dead)
        slow.disk("v")
        self._hold(8, 12)
        slow.disk("-")
        self.rig.start(dead)

    def second_fault_during_refill(self):
        """One disk is lost, and something else goes wrong once it has begun to fill. No other disk is lost."""
        a, b, _ = self.dice.sample(self._shard()[1], 3)
        self.rig.kill(a)
        self._lose_disk(a)
        self.rig.start(a)
        self._await_refilling(a)
        second = self.notes["second"] = self.dice.choice(["power", "restart", "restart both", "pause", "cut"])
        if second == "power":
            self._cut_power()
            self._restart(self.nodes)
        elif second.startswith("restart"):
            dead = [a, b] if second == "restart both" else [a]
            self._cut_power(dead)
            self._restart(dead)
        else:
            b.pause() if second == "pause" else self._cut([b])
            self._hold(3, 6)
            b.resume()
            self._mend()

    def power_cut_in_checkpoints(self):
        """Twice, beside enough writes to keep checkpoints going. The second comes while the nodes are still recovering."""
        with self._beside("bulk", self._shard()[0]):
            self._hold(2, 6)
            self._cut_power()
            self.rig.start(*self.nodes)
            self._hold(2, 5)
            self._cut_power()
            self._restart(self.nodes)
            self.rig.await_whole()

    def power_cut_on_lying_disks(self):
        """Not among the faults that are drawn. Writes must be lost, which shows that a missing sync would be noticed."""
        for node in self.nodes:
            node.disk("l")
        self._hold(1, 2)
        self._cut_power()
        self._restart(self.nodes)

    def tight_disk(self):
        """A shard's nodes get less than half of the advised `disk`. One of them then misses much, and must be sent it."""
        shard, nodes = self._shard()
        self.notes["also"] = "D13"
        self._restart_with_disk(nodes, 1.4)
        with self._beside("bulk", shard):
            away = self.dice.choice(nodes)
            self.rig.kill(away)
            self._hold(8, 12)
            self.rig.start(away)
            self.rig.await_whole()
        with self._expect("serving", "D13"):
            time.sleep(4)
        self._restart_with_disk(nodes, 3)

    def _restart_with_disk(self, nodes, times_memory):
        for node in nodes:
            self.rig.kill(node, how=signal.SIGTERM)
            node.disk_factor = times_memory
            self.rig.start(node)
            self.rig.await_whole()
