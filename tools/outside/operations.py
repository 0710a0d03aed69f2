"""Faults in which an operator takes part: growth, new seeds, restores, recoveries and salvages. The steps themselves are in manual.py."""
import glob, signal, threading, time
import manual
from nemesis import Nemesis
from rig import Stuck, sh


class Operations(Nemesis):
    def rolling_restart(self):
        with self._expect("no failure", "G13"):
            for node in self.dice.sample(self.nodes, 3):
                self.rig.kill(node, how=signal.SIGTERM)
                self.rig.start(node)
                self.rig.await_whole()

    def drain(self):
        node = self._victim()
        with self._expect("no failure", "G13"):
            self._command("drain", node.address, "--wait=2m")
            self._command("undrain", node.address)
            self.rig.await_whole()

    def replace_node(self):
        """The first node stays, since it is one program's only seed."""
        node, self.notes["also"] = self.dice.choice(self.nodes[1:]), "D12"
        with self._expect("no failure", "G13"):
            self._add_node()
            self._command("drain", node.address, "--wait=2m")
        self._remove_node(node)
        time.sleep(3)
        self._command("forget", node.address)

    def grow(self):
        """Two nodes join, and some node dies while they take their share. Then they leave."""
        self.notes["also"] = "D12"
        victim, new = self._victim(), [self._add_node(), self._add_node()]
        self._hold(2, 6)
        victim = self.dice.choice([victim, new[0]])
        self.rig.kill(victim)
        self._hold(0, 2)
        self.rig.start(victim)
        self.rig.await_whole()
        self._await(lambda: all(self._groups_on(self.rig.status(), [node]) for node in new), 60, "a new node has taken no share in a minute")
        self._retire(*new)

    def power_cut_while_growing(self):
        """Shards are being founded and members moved. One new node's disk may have stood still since it joined. No disk is lost."""
        new = [self._add_node(), self._add_node()]
        self._await(lambda: len(self.rig.status()["nodes"]) == len(self.nodes), 60, "a new node has not joined in a minute")
        if self.dice.random() < 0.5: new[0].disk("h")
        self._hold(0, 8)
        self._cut_power()
        self._restart(self.nodes)
        self._retire(*new)

    def gone_for_good(self):
        """One node is destroyed, and another restarts before it has been replaced. An operator recovers, which must lose nothing."""
        gone, other = self.dice.sample([node for node in self._shard()[1] if node is not self.nodes[0]], 2)
        self.notes["also"] = "D10"
        self._remove_node(gone)
        self.rig.kill(other)
        self.rig.start(other)
        self._add_node()
        time.sleep(5)
        self._command("recover", f"--gone={gone.address}", "--force", "--wait=2m")

    def restart_beside_a_fourth_voter(self):
        """One node is destroyed, and a leader restarts as its replacement begins to vote. If that stops a group, the status must say what to do."""
        gone, self.notes["also"] = self.dice.choice(self.nodes[1:]), "D10"
        number = next(n["id"] for n in self.rig.whole["nodes"] if n["address"] == gone.address)
        before = {group["id"]: {m["node"] for m in group["members"]} for group in self._groups_on(self.rig.whole, [gone])}
        self._remove_node(gone)
        self._add_node()
        time.sleep(15)
        for node in self.nodes:
            node.disk("s")
        joined = lambda: [g for g in self.rig.status()["shards"] if g["leader"] and g["id"] in before
                          and any(m["node"] not in before[g["id"]] and m["state"] in ("LEARNER", "FOLLOWER") for m in g["members"])]
        self._await(joined, 30)
        leader = next((self.rig.node(self.rig.status(), g["leader"]) for g in joined()), self.nodes[0])
        self._hold(0, 0.6)
        self.rig.kill(leader)
        for node in self.nodes:
            node.disk("-")
        self.rig.start(leader)
        advised = lambda s: all(g["leader"] for g in s["shards"] + [s["directory"]]) or any(f"recover --gone {number}" in p or "no whole copy" in p for p in s["problems"])
        time.sleep(8)
        self._await(lambda: advised(self.rig.status()), 20)
        if not advised(self.rig.status()): self.notes["unadvised"] = self.rig.status()["problems"]
        self._command("recover", f"--gone={number}", "--force", "--wait=2m")

    def latecomers_after_a_salvage(self):
        """Two of a shard's nodes are killed, seconds apart, so that the third has every write. They return after a salvage, and one can't reach that third."""
        _, (last, *away) = self._shard()
        self.notes["also"] = "D10"
        for node in away:
            self.rig.kill(node)
            time.sleep(4)
        self._salvage(away)
        self._cut_link(away[0], last)
        self.rig.start(*away)
        time.sleep(15)
        self._mend()
        self.rig.start_programs()
        for node in away:
            aside = glob.glob(f"{node.data}/set-aside-*")
            if not aside: raise Stuck(f"node {node.number} has not kept its data from before the salvage")
            sh("rm", "-r", *aside)

    def gone_during_refill(self):
        """C lacks writes, A's disk is lost, and B dies while it refills them. B is destroyed only if `recover` says that nothing can be lost."""
        nodes = self._shard()[1]
        b = self.dice.choice([node for node in nodes if node is not self.nodes[0]])
        a, c = self.dice.sample([node for node in nodes if node is not b], 2)
        self.notes["also"] = "D10"
        self.rig.kill(c)
        self._hold(3, 4)
        self.rig.kill(a)
        self._lose_disk(a)
        self.rig.start(a, c)
        self._await_refilling(a)
        self.rig.kill(b)
        new = self._add_node()
        time.sleep(6)
        self._destroy_if_nothing_is_lost(b, new)

    def restart_during_recovery(self):
        """As gone_for_good, but the power fails while the group is being taken on."""
        gone, other = self.dice.sample([node for node in self._shard()[1] if node is not self.nodes[0]], 2)
        self._remove_node(gone)
        self.rig.kill(other)
        self.rig.start(other)
        self._cut_a_recovery_short([gone])

    def power_cut_during_a_salvage(self):
        """Two of a shard's nodes are destroyed, one after the other. So each group's last member has all that was confirmed, and nothing may be lost, whatever `salvage` fears."""
        gone = self.dice.sample([node for node in self._shard()[1] if node is not self.nodes[0]], 2)
        for node in gone:
            self._remove_node(node)
            time.sleep(4)

        def cut():
            # The preview and the command each wait about 4 s for the nodes that are gone.
            self._hold(8, 13)
            self._cut_power()
            self._restart(self.nodes)

        self._salvage(gone, cut)
        self.notes["also"] = "D10"
        for _ in gone:
            self._add_node()
        self.rig.start_programs()

    def salvage_that_holds(self):
        """Two of a shard's nodes are destroyed, seconds apart. An old ring that loses its root must outlast cycles and a power cut, until it is released."""
        rig, gone = self.rig, self.dice.sample([node for node in self._shard()[1] if node is not self.nodes[0]], 2)
        self._keepsake("keep")
        for node in gone:
            self._remove_node(node)
            time.sleep(4)
        former = rig.present_name()
        self._salvage(gone, releases=False)
        self._require(rig.command("status", cluster=former).returncode != 0, "D51", "a salvaged cluster answered to its former name")
        rig.start_programs()
        rig.hurry(True)
        self._keepsake("orphan")
        self._cut_power()
        self._restart(self.nodes)
        for _ in gone:
            self._add_node()
        rig.await_whole()
        self._keepsake("held")
        self._command("release-held", "--force")
        self._keepsake("released")

    def _cut_a_recovery_short(self, gone):
        """To repeat the command must be enough, unless the power cut has torn a last write. A group that asks for more gets it, so that the run can go on."""
        new = [self._add_node() for _ in gone]
        time.sleep(6)
        # An address names nobody once its node is forgotten. An id still does.
        ids = [n["id"] for n in self.rig.whole["nodes"] if n["address"] in [node.address for node in gone]]
        command = threading.Thread(target=manual.recover_without, args=(self.rig, [node.address for node in gone], "15s"))
        command.start()
        for node in new:
            node.disk(self.dice.choice("vvs"))
        self._await(lambda: all(group["leader"] for group in self.rig.status()["shards"]), 15)
        self._hold(0, 0.5)
        dead = self.dice.choice([new, self.nodes])
        self._cut_power(dead)
        self.notes.update(also="D10", restarted=[node.number for node in dead])
        self._restart(dead)
        command.join()
        for _ in range(4):
            done = manual.recover_without(self.rig, ids, "40s")
            if done.returncode == 0: return
            if "can't be read" in done.stdout:
                self._salvage(gone)
                return self.rig.start_programs()
            asking = manual.groups_that_ask(self.rig.status())
            if asking: self.notes["asked_again"] = asking
            manual.vouch_for(self.rig, asking)
        raise Stuck("recover --gone has not finished in four more tries")

    def directory_without_a_majority(self):
        """Most of the directory's nodes are down, and `recover` must refuse to do without them. Then they return."""
        whole, self.notes["also"] = self.rig.whole, "D10"
        directory = self._members(whole, whole["directory"])
        down = self.dice.sample(directory, len(directory) // 2 + 1)
        with self._beside("writers"):
            self.rig.kill(*down)
            with self._expect("serving", "D9", shards=self._well_without(whole, down)):
                time.sleep(5)
            self._try_to_recover(down)
            self.rig.await_whole()

    def directory_that_missed_growth(self):
        """Two nodes are away while three join. The power fails, those two are up first, and `recover` must not go on from what they know."""
        directory = self._members(self.rig.whole, self.rig.whole["directory"])
        away = self.dice.sample(directory, len(directory) // 2)
        away += self.dice.sample([node for node in self.nodes if node not in directory], 2 - len(away))
        known = [node for node in self.nodes if node not in away]
        self.rig.kill(*away)
        new = [self._add_node() for _ in range(3)]
        time.sleep(15)
        self._cut_power(known + new)
        self.notes["also"] = "D10"
        self.rig.start(*away)
        time.sleep(7)
        self._try_to_recover(known)
        self._restart(new)
        self._retire(*new)

    def _try_to_recover(self, down):
        if manual.recover_without(self.rig, [node.address for node in down], "15s").returncode == 0: self.notes["went_on"] = True
        self._hold(2, 4)
        self._restart(down)

    def seeds_lose_their_disks(self):
        """Three nodes on one host become the seeds. The power fails, that host loses its disk, and it is up first. They must found no new cluster."""
        old_seeds, new = self.rig.seeds, [self._add_node(host="shared") for _ in range(3)]
        self.rig.await_whole()
        if any(len(set(self._members(self.rig.whole, group)) & set(new)) > 1 for group in self._groups_on(self.rig.whole, new)):
            self.notes["also"] = "D12"
            raise Stuck("a group has two copies on one host")
        self.rig.seeds = ",".join(node.address for node in new)
        self._cut_power()
        for node in new:
            self._lose_disk(node)
        self.rig.start(*new)
        time.sleep(6)
        newcomer = self.rig.run("newcomer")
        time.sleep(2)
        self._restart([node for node in self.nodes if node not in new])
        self.rig.await_whole()
        self.rig.stop(newcomer, seconds=90)
        self.rig.seeds = old_seeds
        self._retire(*new)

    def _go_on_from_a_backup(self):
        """The programs that run from here to the restore are in a past that will be undone."""
        self.notes["also"] = "D11"
        self.rig.stop_everything()
        manual.back_up(self.rig)
        self.first_undone = self.rig.lives + 1
        self.rig.start_everything()
        self._hold(3, 5)

    def _restore(self, later=()):
        """Expects everything to be stopped. The nodes that joined later have no directory in the backup."""
        self.notes["undone"] = list(range(self.first_undone, self.rig.lives + 1))
        for node in later:
            self.nodes.remove(node)
        self.rig.start(*later)
        manual.restore(self.rig)
        self.rig.start_programs()
        self._hold(4, 6)

    def restore(self):
        """The restored cluster must refuse the old one's name and ids."""
        former = self.rig.present_name()
        self._keepsake("keep")
        self._go_on_from_a_backup()
        self.rig.stop_everything()
        self._restore()
        self._keepsake("foreign")
        self._require(self.rig.command("status", cluster=former).returncode != 0, "D51", "a restored cluster answered to its former name")

    def exit_after_a_restore(self):
        """Programs that were giving up receives are left running. Their cluster is gone, so they must not wait for it. One's handler of uncaught exceptions exits."""
        self._go_on_from_a_backup()
        programs = [self.rig.run(mode, self._shard()[0]) for mode in ("restless-bare-exits", "restless-twice-exits")]
        for program in programs:
            self._await_ready(program)
        self.rig.stop_everything()
        self._restore()
        self._expect_exit(programs, 80)

    def restore_after_growth(self):
        """A node that joined after the backup is started as it is. It may be refused, or exit. In the end it is emptied, and retired."""
        self._go_on_from_a_backup()
        later = self._add_node()
        self.rig.await_whole()
        self._hold(3, 5)
        self.rig.stop_everything()
        self._restore([later])
        self.rig.kill(later)
        self._lose_disk(later)
        self.nodes.append(later)
        self.rig.start(later)
        self._retire(later)

    def restore_then_old_disk(self):
        """One old disk, from the past that was undone. It may be refused, and is then emptied."""
        self._go_on_from_a_backup()
        self.rig.stop_everything()
        node = self.dice.choice(self.nodes)
        self._set_aside_a_copy(node)
        self._restore()
        self.rig.kill(node)
        self._lose_disk(node)
        self.rig.start(node)
        try:
            self.rig.await_whole(30)
        except Stuck:
            self.notes["emptied"] = True
            self.rig.kill(node)
            self._lose_disk(node)
            self.rig.start(node)
