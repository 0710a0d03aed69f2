"""Programs that leave with messages that they have leased for nobody, and collections that are deleted under their writers."""
import signal
import time
from nemesis import LEASE, Nemesis
from rig import Stuck


class Leaving(Nemesis):
    def returned_messages(self):
        """Clients give up receives and close, one after another. Meanwhile a node dies, and others stand still."""
        with self._beside("returns"):
            time.sleep(4)
            self.kill()
            self.rig.await_whole()
            self.short_pauses()

    def returned_messages_with_a_rival(self):
        with self._beside("rivals"):
            time.sleep(5)

    def close_with_kept_messages(self):
        for trouble in ("nothing wrong", "its leader killed", "no answers", "no network", "a cut past its lease"):
            self._leave("closes", trouble)

    def exit_with_kept_messages(self):
        """It leaves closing to the JVM's exit."""
        for trouble in ("nothing wrong", "its leader killed", "a short cut", "no network"):
            self._leave("bare-exits", trouble)
        self._leave("exits", "no network")

    def expire_with_kept_messages(self):
        """It lives on, joins again, receives again, and leaves."""
        self._leave("closes", "an eviction behind it")
        self._leave("closes", "an expiry behind it")
        self._leave("bare-exits", "an eviction behind it")

    def cut_off_in_mid_take(self):
        """One program closes and two exit, behind a cut that began while they were giving up receives."""
        self._leave_restless(self.dice.choice(["no network", "no answers"]))

    def expire_in_mid_take(self):
        self._leave_restless("an eviction")
        self._leave_restless("a cut past its lease")

    def close_while_its_shard_is_down(self):
        """The program is heard throughout, and so does not expire."""
        shard, nodes = self._shard()
        program = self.rig.run("restless-closes", shard)
        self.notes["left"] = {program.life: "closes with its shard down"}
        self._await_ready(program)
        self._hold(0.5, 1)
        self.rig.kill(*nodes[:2])
        self._let_leave(program)
        self._restart(nodes[:2])
        self.rig.stop(program)

    def exit_after_a_full_stop(self):
        """It polls an empty channel, and so has a take under way, but no message."""
        program = self.rig.run("idle-bare-exits")
        self._await_ready(program)
        for node in self.nodes:
            self.rig.kill(node, how=signal.SIGTERM)
        self._expect_exit([program], 60)
        self._restart(self.nodes)

    def _leave_restless(self, trouble):
        shard, _ = self._shard()
        box = self._spare_box()
        programs = {how: self.rig.run("restless-" + how, shard, box) for how in ("closes", "exits", "bare-exits")}
        for how, program in programs.items():
            self.notes.setdefault("left", {})[program.life] = f"{how} with {trouble} in mid-take"
            self.notes.setdefault("restless", []).append(program.life)
            self._await_ready(program)
        self._hold(0.5, 1)
        if trouble == "an eviction":
            for program in programs.values():
                self.rig.evict(program)
            time.sleep(2)
        else:
            box.deaf_to(self.nodes)
            for node in self.nodes if trouble != "no answers" else ():
                node.deaf_to([box])
        if trouble == "a cut past its lease":
            time.sleep(LEASE + 3)
            self._mend()
            box.drop()
        if trouble in ("no network", "no answers"): self._let_leave(*programs.values())
        self._mend()
        box.drop()
        self.rig.stop(*programs.values())

    def _leave(self, how, trouble):
        self.rig.await_whole()
        shard, (leader, *_) = self._shard()
        box = self._spare_box()
        program = self.rig.run(how, shard, box)
        self.notes.setdefault("left", {})[program.life] = f"{how} with {trouble}"
        self._await_ready(program)
        if trouble == "its leader killed":
            self.rig.kill(leader)
        elif trouble == "an eviction behind it":
            self.rig.evict(program)
            time.sleep(3)
        elif trouble != "nothing wrong":
            box.deaf_to(self.nodes)
            for node in self.nodes if trouble != "no answers" else ():
                node.deaf_to([box])
        if trouble in ("a short cut", "a cut past its lease"): self.rig.ask_to_stop(program)
        if trouble in ("a short cut", "a cut past its lease", "an expiry behind it"):
            time.sleep(5 if trouble == "a short cut" else LEASE + 3)
            self._mend()
            box.drop()
            time.sleep(5)
        if trouble in ("no network", "no answers"): self._let_leave(program)
        self._mend()
        box.drop()
        self.rig.stop(program)
        if not leader.process: self.rig.start(leader)

    def _let_leave(self, *programs):
        """Each must end within a minute, whatever messages it has leased."""
        self.rig.ask_to_stop(*programs)
        self._await(lambda: all(program.poll() is not None for program in programs), 60)
        for program in (program for program in programs if program.poll() is None):
            raise Stuck(f"program {program.life} has not ended in 60 s")

    def removed_collections(self):
        with self._beside("doomed"), self._beside("remover"):
            time.sleep(8)
            self.kill()
