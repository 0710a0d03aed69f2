"""A Python program, which uses the registers of Bulk.java while its gateway is killed and nodes fail. Its calls join the same record."""
import contextlib, itertools, json, os, random, signal, sys, threading, time
from overlaps import Overlaps
from rig import now

KEYS = range(0, 16 * 20, 20)


class Gateways(Overlaps):
    def python_in_chaos(self):
        program = PythonProgram(self.rig)

        def kill_gateways():
            for _ in range(3):
                self._await(lambda done=program.done: program.done > done + 150, 20)
                program.kill_gateway()
        with program.running(), self._meanwhile(kill_gateways) as is_over:
            self._chaos(15, "pause cut kill", spare=self.programs, until=is_over)
            self.rig.await_whole()
            before = program.done
            self._await(lambda: program.done > before + 150, 60)
            self._require(program.done > before, "D83", "a Python program did not work again on a whole cluster")


class PythonProgram:
    def __init__(self, rig):
        sys.path.append(f"{rig.home}/build/python")
        import driftwood
        rig.lives += 1
        self.client, self.ids, self.done, self.stopping = driftwood, itertools.count((rig.lives << 32) + 1), 0, False
        self.record, self.pid = os.open(f"{rig.home}/calls-{rig.lives}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND), f"{rig.home}/gateway.pid"
        command = f"{rig.home}/gateway"
        with open(command, "w") as script:
            print(f'#!/bin/sh\necho $$ >{self.pid}\nexec {rig.release}/driftwood "$@" 2>>{rig.home}/gateway.log', file=script)
        os.chmod(command, 0o755)
        self.heap = driftwood.connect(f"{rig.present_name()}@{rig.seeds}", credentials=rig.credentials and f"{rig.credentials}/program", name=f"outside-{rig.lives}", deadline=3, lease=10, command=command)

    @contextlib.contextmanager
    def running(self):
        threads = [threading.Thread(target=self._work, daemon=True) for _ in range(6)]
        for thread in threads:
            thread.start()
        yield
        self.stopping = True
        for thread in threads:
            thread.join()
        self.heap.close()
        os.close(self.record)

    def kill_gateway(self):
        with open(self.pid) as pid, contextlib.suppress(ProcessLookupError):
            os.kill(int(pid.read()), signal.SIGKILL)

    def _log(self, call, outcome, **more):
        os.write(self.record, (json.dumps({**call, **more, "outcome": outcome, "end": now()}) + "\n").encode())

    def _work(self):
        """No call is timed, since one may have to start a gateway."""
        while not self.stopping:
            call = {"id": next(self.ids), "load": "keys", "many": True, "for": "D83", "start": now()}
            step = random.choice([self._get, self._put, self._transact, self._transact])
            call["op"], name = "python" + step.__name__, random.choice(["hashed", "sorted"])
            try:
                with self._scope() as scope:
                    step(call, scope, name, self.heap.map(name), random.sample(KEYS, 3))
                self._log(call, "done")
                self.done += 1
            except Exception as failure:
                self._log(call, self._outcome_of(failure), why=repr(failure))
                time.sleep(0.05)

    def _scope(self):
        """It starts a gateway if there is none, and that one may be killed before it has joined."""
        try:
            return self.heap.scope()
        except self.client.GatewayError as failure:
            if "ended at once" not in str(failure): raise
            raise self.client.RefusedError(str(failure)) from failure

    def _outcome_of(self, failure):
        if getattr(failure, "may_have_taken_effect", False): return "unknown"
        if isinstance(failure, (self.client.RefusedError, self.client.ExpiredError)): return "refused"
        return "freed" if isinstance(failure, self.client.FreedError) else "error"

    def _get(self, call, scope, name, map, keys):
        call["r"] = {f"{name}{keys[0]}": map.get(scope, keys[0])["version"]}

    def _put(self, call, scope, name, map, keys):
        """It leaves out the value's own copy of the key, which the Java programs check."""
        call.update(write=True, w=[f"{name}{keys[0]}"])
        map.put(scope, keys[0], {"version": call["id"]})

    def _transact(self, call, scope, name, map, keys):
        def body(tx):
            if "w" in call: self._log({key: call[key] for key in ("id", "load", "many", "start")}, "conflict", op="attempt")
            call.update(id=next(self.ids), write=True, tx=call.get("tx", 0) + 1)
            call.pop("w", None)
            call["r"] = {f"{name}{key}": map.get(tx, key)["version"] for key in keys}
            for key in keys[1:]:
                map.put(tx, key, {"key": key, "version": call["id"]})
            call["w"] = [f"{name}{key}" for key in keys[1:]]
        scope.transact(body)
