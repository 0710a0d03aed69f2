"""Moves within one host beside a repair, which can give that host most of a shard's voters. They need --nodes 3, so that a drain has nowhere else to go."""
import time
import manual
from nemesis import Nemesis


class Hosts(Nemesis):
    def host_alone_in_a_move(self):
        """While only that host's nodes run, no shard may confirm a write. Then the others go on."""
        with self._beside("writers"):
            down, leaving, _, away = self._leave_a_host_alone()
        for node in away:
            node.resume()
        self.rig.start(down)
        self._retire(down, leaving)

    def host_lost_in_a_move(self):
        """The same, but then that host is destroyed. The others have every confirmed write, whatever `salvage` fears."""
        with self._beside("writers"):
            down, leaving, successor, away = self._leave_a_host_alone()
            for node in leaving, successor:
                self._remove_node(node)
        for node in away:
            node.resume()
        self.rig.start(down)
        self._add_node()
        time.sleep(8)
        if manual.recover_without(self.rig, [leaving.address, successor.address], "30s").returncode:
            self._salvage([leaving, successor])
            self.rig.start_programs()
        self._retire(down)

    def _leave_a_host_alone(self):
        """One node is drained to its own host. Another goes down, and its repair is slow. As the first copy ends, every other host is paused."""
        rig, self.notes["also"] = self.rig, "D71"
        down, leaving = self.dice.sample(self.nodes[1:], 2)
        repair, successor = self._new_box(down.host), self._new_box(leaving.host)
        repair.zone, successor.zone = down.zone, leaving.zone
        voters = lambda s, shard: {rig.node(s, m["node"]) for m in shard["members"] if m["state"] in ("LEADER", "FOLLOWER")}
        moving = lambda s: [shard for shard in s["shards"] if {leaving, successor} <= set(self._members(s, shard)) and successor not in voters(s, shard)]
        is_moving = lambda s: any(down not in self._members(s, shard) for shard in moving(s))
        # A repair comes before any move, so the move must have begun first.
        self._join_slowly(successor)
        rig.command("drain", leaving.address, "--wait=0s")
        self._await(lambda: moving(rig.status()), 20)
        rig.kill(down)
        self._join_slowly(repair)
        self._await(lambda: is_moving(rig.status()), 15)
        self.notes["moving"] = is_moving(rig.status())
        successor.throttle(0)
        crowded = lambda s: [shard["id"] for shard in s["shards"] if {leaving, successor} <= voters(s, shard)]
        self._await(lambda: crowded(rig.status()), 15)
        away = [node for node in self.nodes if node.process and node.host != leaving.host]
        for node in away:
            node.pause()
        self.notes["crowded"] = crowded(rig.status())
        time.sleep(0.1)
        with self._expect("no writes", "D71"):
            time.sleep(5)
        repair.throttle(0)
        rig.seeds = ",".join(node.address for node in self.nodes if node not in (down, leaving))
        return down, leaving, successor, away

    def _join_slowly(self, node):
        node.throttle(4)
        self.nodes.append(node)
        self.rig.start(node)
        self._await(lambda: len(self.rig.status()["nodes"]) == len(self.nodes), 60, "a new node has not joined in a minute")
