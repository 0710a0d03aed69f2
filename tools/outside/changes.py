"""Changes of the release and of the credentials, under load. Those of credentials need --secure."""
import os, shutil, signal, threading, time
import manual
from calls import DEADLINE, S
from nemesis import Nemesis
from rig import sh


class Upgrades(Nemesis):
    def upgrade(self):
        """The manual's steps, in which one node also goes back and comes again."""
        rig, earlier, later = self.rig, self.rig.release, self._next_release()
        self.notes["also"], waverer = "D47", self._victim()
        with self._expect("no failure", "G13 D47"):
            self._restart_on(later, *self.dice.sample(self.nodes, len(self.nodes)))
            self._require(not self._finish_with(later), "D47", "an upgrade was finished while programs were on the earlier release")
            self._restart_on(earlier, waverer)
            self._restart_programs_on(later)
            self._require(not self._finish_with(later), "D47", "an upgrade was finished while a node was on the earlier release")
            self._restart_on(later, waverer)
            self._command("finish-upgrade")
            time.sleep(4)
        self._require(rig.command("status", release=earlier).returncode != 0, "D47", "the earlier release was admitted after the upgrade")

    def upgrade_under_faults(self):
        """Nodes of both releases refill each other. Then the power is cut at about the time that the upgrade is finished."""
        rig, later, nodes = self.rig, self._next_release(), self.dice.sample(self.nodes, len(self.nodes))
        self._restart_on(later, *nodes[:2])
        self._restart_on_a_lost_disk(self._victim())
        self._restart_programs_on(later)
        self._restart_on(later, *nodes[2:])
        command = threading.Thread(target=self._finish_with, args=(later,))
        command.start()
        self._hold(0.5, 2)
        self._cut_power()
        self._restart(self.nodes)
        command.join()
        rig.await_whole()
        self.notes["also"] = "D8 D47"
        self._command("finish-upgrade")

    def upgrade_from_a_release(self):
        """The manual's steps, with the earlier release itself. Programs of both write meanwhile. Every node is killed, goes back, and comes again."""
        rig, later, self.notes["also"] = self.rig, f"{self.rig.home}/build", "D47 D74"
        with self._expect("no failure", "G13 D47"):
            rig.release, box = later, self.programs[1]
            rig.stop(box.process)
            rig.start_load(box)
            self._restart_on(later, *self.dice.sample(self.nodes, len(self.nodes)))
            self._require(not self._finish_with(later), "D47", "an upgrade was finished while programs were on the earlier release")
        # The calls that began in that time must have ended before the kills.
        time.sleep(DEADLINE / S + 1)
        for release in rig.earlier, later:
            rig.kill(*self.nodes)
            for node in self.nodes:
                node.release = release
            rig.start(*self.nodes)
            rig.await_whole()
            time.sleep(3)
        with self._expect("no failure", "G13 D47"):
            self._restart_programs_on(later)
            self._command("finish-upgrade")
            del rig.salvaged_as[rig.name]
            self._restart_programs_on(later)
        self._require(rig.command("status", release=rig.earlier).returncode != 0, "D47", "the earlier release was admitted after the upgrade")

    def _next_release(self):
        """A copy of this release, which also speaks one more version of the protocol."""
        rig, jdk = self.rig, os.environ["JAVA_HOME"] + "/bin"
        later = f"{rig.release}/next"
        shutil.copytree(f"{rig.release}/lib", f"{later}/lib")
        shutil.copy(f"{rig.release}/driftwood", later)
        source = shutil.copy(f"{rig.release}/VersionRange.java", later)
        sh("sed", "-i", "-E", r"s/(SPOKEN = new VersionRange)\(.+, (.+)\)/\1(\2, \2 + 1)/", source)
        sh(f"{jdk}/javac", "-proc:none", "-cp", f"{later}/lib/*", "-d", f"{later}/raised", source)
        sh(f"{jdk}/jar", "-uf", *[f"{later}/lib/{jar}" for jar in os.listdir(f"{later}/lib") if jar.startswith("driftwood-wire-")], "-C", f"{later}/raised", "io")
        return later

    def _restart_on(self, release, *nodes):
        for node in nodes:
            self.rig.kill(node, how=signal.SIGTERM)
            node.release = release
            self.rig.start(node)
            self.rig.await_whole()

    def _restart_programs_on(self, release):
        """Any that an earlier fault killed is evicted, as the manual says, and so is the monitor."""
        rig = self.rig
        rig.release, last_life = release, rig.lives
        rig.monitor.kill()
        rig.monitor.wait()
        rig.monitor = rig.run("monitor")
        for box in self.programs:
            rig.stop(box.process)
            rig.start_load(box)
            self._await_ready(box.process, "joined")
        self._command("evict", "--silent=3s")
        self._await(lambda: all(int(name.split("-")[1]) > last_life for name in rig.status()["programs"]), 30, "a program that had ended stayed on the list")

    def _finish_with(self, release):
        return self.rig.command("finish-upgrade", release=release).returncode == 0


class Credentials(Nemesis):
    def new_credentials(self):
        """First the nodes' certificate is cut short for a while, which must change nothing."""
        certificate = f"{self.rig.credentials}/node/node.pem"
        with self._expect("no failure", "G14 D48"):
            shutil.copy(certificate, certificate + ".whole")
            os.truncate(certificate, 100)
            time.sleep(3)
            self._require(self.rig.command("status", "--check").returncode == 3, "D48", "the status did not report credentials that can't be used")
            os.rename(certificate + ".whole", certificate)
            self._replace_credentials()

    def new_credentials_under_faults(self):
        """A node is killed after each step, and must come back on the files as they then are."""
        def crash():
            node = self._victim()
            self.rig.kill(node)
            self.rig.start(node)
            self.rig.await_whole()

        self._replace_credentials(after_each_step=crash)

    def _replace_credentials(self, after_each_step=lambda: None):
        """One program keeps its old token, though it trusts both authorities. Its open connections must stop serving it."""
        rig, old, self.notes["also"] = self.rig, f"{self.rig.home}/data-credentials{self.rig.lives}", "G14 D48"
        shutil.copytree(rig.credentials, old)
        outcast = rig.run("outcast", credentials=old)
        self._await_ready(outcast)
        for new in manual.replace_credentials(rig):
            for role in "program", "operator":
                manual.append(f"{new}/{role}/ca.pem", f"{old}/{role}/ca.pem")
            after_each_step()
        rig.stop(outcast)
        rig.evict(outcast)
        self._require(rig.command("status", credentials=f"{old}/operator").returncode != 0, "G14 D48", "a withdrawn token was admitted")
        self._require(rig.command("undrain", self.nodes[0].address, credentials=f"{rig.credentials}/program").returncode != 0, "G14", "a program's token worked as an operator's")
        self._command("undrain", self.nodes[0].address)
