"""Many jobs, whose workers and nodes fail in turn."""
import itertools, time
from nemesis import LEASE, Nemesis
from rig import Box, Stuck, now


class Workers(Nemesis):
    worker_boxes = ()

    def many_jobs(self):
        """100,000 jobs pass through tx.receive twice. Until the last is done, workers and nodes are killed, paused and cut off, and workers expire."""
        boxes = self.worker_boxes = self.worker_boxes or [Box(self.rig, 120 + i) for i in range(3)]
        for box in boxes:
            self._hire(box)
        feeder = self.rig.run("feeder", self.rig.jobs)
        troubles = [self._kill_a_worker, self._pause_a_worker, self._cut_off_a_worker, self._evict_a_worker, self._expire_a_worker, self._kill_a_node, self._pause_a_node, self._cut_off_a_node]
        end, count = now() + 1200e6, self.notes.setdefault("troubles", {})
        for trouble in itertools.cycle(self.dice.sample(troubles, len(troubles))):
            if feeder.poll() is not None: break
            if now() > end: raise Stuck("the jobs are not done after twenty minutes")
            self._hold(0.5, 1.5)
            trouble(self.dice.choice(boxes))
            count[trouble.__name__[1:]] = count.get(trouble.__name__[1:], 0) + 1
        print("        ", count, flush=True)
        # A killed worker's jobs come again within its deadline and two seconds.
        time.sleep(6)
        self.rig.stop(feeder, *[box.process for box in boxes])

    def _hire(self, box):
        box.process = self.rig.run("workers", box=box)
        self.notes.setdefault("restless", []).append(box.process.life)
        self._await_ready(box.process, "joined")

    def _kill_a_worker(self, box):
        self.rig.kill(box)
        self._hire(box)

    def _pause_a_worker(self, box):
        """Perhaps until its messages have gone to the others, but not until it expires."""
        box.pause()
        self._hold(3, 7)
        box.resume()

    def _cut_off_a_worker(self, box, seconds=None):
        """In half of the cuts its requests still arrive."""
        box.deaf_to(self.nodes)
        for node in self.nodes if seconds or self.dice.random() < 0.5 else ():
            node.deaf_to([box])
        time.sleep(seconds or self.dice.uniform(2, 6))
        self._mend()
        box.drop()

    def _evict_a_worker(self, box):
        self.rig.evict(box.process)
        time.sleep(1)

    def _expire_a_worker(self, box):
        self._cut_off_a_worker(box, LEASE + 2)

    def _kill_a_node(self, _):
        node = self._victim()
        self.rig.kill(node)
        self._hold(1, 3)
        self.rig.start(node)
        self.rig.await_whole()

    def _pause_a_node(self, _):
        node = self._victim()
        node.pause()
        self._hold(1, 4)
        node.resume()

    def _cut_off_a_node(self, _):
        """Workers can still reach it."""
        self._cut([self._victim()])
        self._hold(2, 4)
        self._mend()
