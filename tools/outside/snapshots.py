"""Faults past the documents' assumptions, which the brief does not share. What they lose spoils a record, so they are run only by name, and alone."""
import os, shutil, time
import manual, power
from nemesis import Nemesis
from rig import sh


class Snapshots(Nemesis):
    def shard_on_snapshots(self):
        """All of a shard's nodes start on snapshots, and may not answer from them. Then they get their latest disks back."""
        shard, nodes = self._shard()
        self._go_back(nodes)
        with self._expect("refusals", "B10 G8", shard=shard):
            self.rig.start(*nodes)
            time.sleep(10)
        self.rig.kill(*nodes)
        for node in nodes:
            self._swap_disk(node, node.data + ".latest")
        self.rig.start(*nodes)

    def all_on_snapshots(self):
        """The programs run on."""
        self._go_back(self.nodes)
        self.rig.start(*self.nodes)
        time.sleep(15)

    def salvaged_apart(self):
        """Two of a shard's nodes and a program are cut off, and the rest are salvaged without them. After the cut, their data is set aside."""
        _, nodes = self._shard()
        self._isolate(nodes[:2] + [self.programs[1]])
        time.sleep(6)
        self._salvage(nodes[:2])
        time.sleep(5)
        self._mend()
        self.rig.start_programs()

    def _go_back(self, nodes, reboots=True):
        """It leaves the nodes stopped, on disks that are some seconds old."""
        for node in nodes:
            node.pause()
        time.sleep(0.1)
        for node in nodes:
            sh("cp", "-a", "--sparse=always", node.data, node.data + ".snapshot")
        for node in nodes:
            node.resume()
        self.rig.await_whole()
        time.sleep(6)
        self.rig.kill(*nodes)
        self.notes["lost_disk"] = [node.number for node in nodes]
        for node in nodes:
            shutil.rmtree(node.data + ".latest", ignore_errors=True)
            os.rename(node.data, node.data + ".latest")
            self._swap_disk(node, node.data + ".snapshot", reboots)

    def _swap_disk(self, node, other, reboots=True):
        shutil.rmtree(node.data, ignore_errors=True)
        power.forget(node, reboots)
        os.rename(other, node.data)
