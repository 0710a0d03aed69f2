"""A log whose newest file has lost its tail, as after a repair of the file system. Nothing here knows the log's format."""
import glob, os, pathlib, time
import power
from nemesis import Nemesis

BLOCK = 4096


class Tails(Nemesis):
    def lost_tail(self):
        node = self._victim()
        before = self._read_log(node)
        self._hold(0.5, 2)
        self.rig.kill(node)
        self._lose_tail(node, before)
        self.rig.start(node)

    def lost_tail_behind_cut(self):
        """A and B confirm writes without C. Then A's log loses them, and only A and C can talk."""
        shard, (a, b, c) = self._shard()
        self._cut([c])
        self._hold(2, 3)
        before = self._read_log(a)
        self._hold(0.5, 1)
        self.rig.kill(a)
        self._cut([b])
        self._lose_tail(a, before)
        with self._expect("refusals", "B10 G8", shard=shard):
            self.rig.start(a)
            self._hold(6, 8)
        self._mend()

    def lost_tail_and_power_cut(self):
        """A and B confirm writes without C. The power fails, and A's log loses them. B is up last."""
        a, b, c = self.dice.sample(self._shard()[1], 3)
        self.rig.kill(c)
        self._hold(2, 3)
        before = self._read_log(a)
        self._hold(0.5, 1)
        self._cut_power([node for node in self.nodes if node is not c])
        self._lose_tail(a, before)
        self._restart([node for node in self.nodes if node is not b])
        self._hold(4, 6)
        self.rig.start(b)

    def lost_tail_and_gone(self):
        """A and B confirm writes without C. Both die, and A's log loses them. B is destroyed only if `recover` says that nothing can be lost."""
        nodes = self._shard()[1]
        b = self.dice.choice([node for node in nodes if node is not self.nodes[0]])
        a, c = self.dice.sample([node for node in nodes if node is not b], 2)
        self.notes["also"] = "D10"
        self.rig.kill(c)
        self._hold(2, 3)
        before = self._read_log(a)
        self._hold(0.5, 1)
        self.rig.kill(a, b)
        self._lose_tail(a, before, ways=("cut", "zeros"))
        self.rig.start(a, c)
        new = self._add_node()
        time.sleep(8)
        self._destroy_if_nothing_is_lost(b, new)

    def _read_log(self, node):
        node.pause()
        files = {name: pathlib.Path(name).read_bytes() for name in glob.glob(node.data + "/log-*")}
        node.resume()
        return files

    def _lose_tail(self, node, before, ways=("cut", "zeros", "file")):
        """Files are used again, so the tail begins at the first block that has changed. The file that was written last may be a spare, with nothing new but zeros."""
        power.forget(node)
        for name in sorted(glob.glob(node.data + "/log-*"), key=os.path.getmtime, reverse=True):
            old, new = before.get(name, b""), pathlib.Path(name).read_bytes()
            at = next((at for at in range(0, len(new), BLOCK) if new[at:at + BLOCK] != old[at:at + BLOCK] and any(new[at:at + BLOCK])), None)
            if at is None: continue
            at, how = max(at, BLOCK), self.dice.choice(ways)
            self.notes.update(lost_disk=node.number, tail=[os.path.basename(name), at, how])
            if how == "file": os.remove(name)
            else: os.truncate(name, at)
            if how == "zeros": os.truncate(name, len(new))
            return
