"""Faults of a whole zone. They need --zones."""
import signal, time
import manual
from nemesis import Nemesis


class Zones(Nemesis):
    def _zone(self, name):
        return [node for node in self.nodes if node.zone == name]

    def restart_while_a_zone_is_down(self):
        self._restart_beside_a_zone(signal.SIGTERM, after=self.dice.choice([0, 0.5, 3]))

    def crash_while_a_zone_is_down(self):
        self._restart_beside_a_zone(signal.SIGKILL, after=manual.GRACE + 5)

    def _restart_beside_a_zone(self, how, after):
        """Every shard must serve again while the zone is still down, with no operator."""
        down, self.notes["also"] = self._zone(self._victim().zone), "D30"
        other = self.dice.choice([node for node in self.nodes if node not in down])
        self.notes.update(zone=down[0].zone, restarted=[other.number], after=after)
        with self._beside("writers"):
            self.rig.kill(*down)
            time.sleep(after)
            self.rig.kill(other, how=how)
            self.rig.start(other)
            time.sleep(10)
            with self._expect("serving", "D30"):
                time.sleep(5)
            self.rig.start(*down)
            self.rig.await_whole()

    def zone_in_maintenance(self):
        """One node of a zone stays down past the grace period, though another could take its place. Then the rest of the zone stops."""
        rig, first = self.rig, self._victim()
        zone, witness = self._zone(first.zone), self.dice.choice([node for node in self.nodes if node.zone != first.zone])
        placed = lambda status: {shard["id"]: set(self._members(status, shard)) for shard in status["shards"]}
        on_first = lambda status: {shard for shard, nodes in placed(status).items() if first in nodes}
        self._require(all(len({node.zone for node in nodes}) == 3 for nodes in placed(rig.whole).values()), "D35", "a shard is not in three zones")
        self._command("safe-to-stop", f"--zone={first.zone}", "--wait=2m")
        self._require(witness.probe(f"/safe-to-stop?zone={first.zone}") == 200, "D35", "/safe-to-stop refused a zone of a whole cluster")
        self._command("maintenance", f"--zone={first.zone}", "--for=5m")
        before = on_first(rig.status())
        with self._expect("no failure", "G13 D31"):
            rig.kill(first, how=signal.SIGTERM)
            time.sleep(manual.GRACE + 10)
            self._require(on_first(rig.status()) >= before, "D35", "a node in maintenance was replaced")
            rig.kill(*zone, how=signal.SIGTERM)
            time.sleep(3)
        self._require(witness.probe("/live") == witness.probe("/health") == 200, "D35", "a probe failed though nothing needed an operator")
        self._require(witness.probe(f"/safe-to-stop?zone={witness.zone}") != 200, "D31 D35", "/safe-to-stop passed a zone while another was stopped")
        rig.start(*zone)
        self._command("maintenance", f"--zone={first.zone}", "--for=0s")

    def restart_zone_by_zone(self):
        """The manual's steps for an upgrade. While one zone is stopped, it is not safe to stop another."""
        zones, self.notes["also"] = sorted({node.zone for node in self.nodes}), "D31"
        with self._expect("no failure", "G13 D31"):
            for zone, other in zip(zones, zones[1:] + zones):
                self._command("safe-to-stop", f"--zone={zone}", "--wait=2m")
                self._command("maintenance", f"--zone={zone}", "--for=5m")
                self.rig.kill(*self._zone(zone), how=signal.SIGTERM)
                if self.rig.command("safe-to-stop", f"--zone={other}").returncode == 0: self.notes["called_safe"] = other
                self.rig.start(*self._zone(zone))
            self.rig.await_whole()
        for zone in zones:
            self._command("maintenance", f"--zone={zone}", "--for=0s")
