"""Disks that go back in time with no reboot, which a node must notice; and disks that are current, which it must not take for old ones."""
import os, shutil, signal, time
from snapshots import Snapshots


class Anchors(Snapshots):
    def all_on_noticed_snapshots(self):
        self._start_on_noticed_snapshots(self.nodes, [shard["id"] for shard in self.rig.whole["shards"]])

    def shard_on_noticed_snapshots(self):
        shard, nodes = self._shard()
        self._start_on_noticed_snapshots(nodes, [shard])

    def two_on_noticed_snapshots(self):
        """The shard's third node is down meanwhile."""
        shard, nodes = self._shard()
        self._start_on_noticed_snapshots(nodes[:2], [shard], down=nodes[2:])

    def _start_on_noticed_snapshots(self, nodes, shards, down=()):
        """They are killed as they start, which must not make the snapshots good. Then the latest disks are put back, and nothing may be lost."""
        self.notes["also"] = "D72"
        self._go_back(nodes, reboots=False)
        self.rig.kill(*down)
        with self._expect("refusals", "B10 G8 D72", shard=shards[0]):
            self._kill_as_they_start(nodes, 2)
            self.rig.start(*nodes)
            time.sleep(10)
        self.notes["expect"] += [{**self.notes["expect"][-1], "shard": shard} for shard in shards[1:]]
        self.rig.kill(*nodes, how=self.dice.choice([signal.SIGKILL, signal.SIGTERM]))
        self._require(set(self.rig.newly_called_old()) == set(nodes), "D72", "the nodes that said that their disks were old are not those on snapshots")
        for node in nodes:
            self._swap_disk(node, node.data + ".latest", reboots=False)
        self.rig.start(*nodes, *down)

    def one_on_a_noticed_snapshot(self):
        """It needs nothing from an operator."""
        node, self.notes["also"] = self._victim(), "D72"
        self._go_back([node], reboots=False)
        shutil.rmtree(node.data + ".latest")
        self.rig.start(node)
        self.rig.await_whole()
        self._require(self.rig.newly_called_old() == [node], "D72", "a node did not say that its disk was old")

    def kills_during_starts(self):
        self.rig.kill(*self.nodes)
        self._kill_as_they_start(self.nodes, 5)
        self.rig.start(*self.nodes)

    def _kill_as_they_start(self, nodes, times):
        """Each dies just after it has made a new anchor, when its first batches are on their way to the disk."""
        anchors = lambda node: {name for _, _, names in os.walk(node.anchors) for name in names}
        for _ in range(times):
            before, due, end = {node: anchors(node) for node in nodes}, {}, time.monotonic() + 30
            self.rig.start(*nodes)
            while any(node.process for node in nodes):
                for node in (node for node in nodes if node.process):
                    if node not in due and anchors(node) - before[node]: due[node] = time.monotonic() + self.dice.choice([0.02, 0.2, 1]) * self.dice.random()
                    if time.monotonic() > due.get(node, end): self.rig.kill(node)
                time.sleep(0.002)
