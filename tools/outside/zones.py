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
