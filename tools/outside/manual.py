"""The steps that docs/operating/ gives an operator, each in one place. When the manual changes, change them here."""
import datetime, glob, json, os, re, shutil, subprocess, time
import power

GRACE = 20
HTTP_PORT = 21001


def node_options(rig, node):
    """What a node is started with, the first time and every other."""
    settings = {"cluster": rig.name, "listen": node.address, "seeds": rig.seeds, "host": node.host, "data": node.data, "anchors": node.anchors, "grace": f"{GRACE}s",
                "http": f"{node.ip}:{HTTP_PORT}", "memory": f"{rig.memory_mb}m", "disk": f"{int(node.disk_factor * rig.memory_mb)}m"}
    if node.release == rig.earlier: del settings["anchors"]
    if node.zone: settings["zone"] = node.zone
    # The number of shards would otherwise follow that of the loops.
    if rig.loops: settings.update({"loops": rig.draw_loops(), "shards-per-node": 1})
    settings.update(rig.settings)
    return [f"--{name}={value}" for name, value in settings.items()] + [f"--credentials={rig.credentials}/node" if rig.credentials else "--insecure"]


def found(rig):
    """Once, for a new cluster."""
    if rig.credentials: make_credentials(rig, rig.credentials)
    rig.start(*rig.nodes)
    done = rig.command("init", f"--cluster={rig.name}", "--wait=90s")
    if done.returncode: raise RuntimeError(f"the cluster was not founded: {done.stdout}")
    # Nodes of 0.1.0 don't tell their name, so it is called by its id until the upgrade is finished.
    if rig.earlier: rig.salvaged_as[rig.name] = str(json.loads(rig.command("status", "--json").stdout)["cluster"])


def make_credentials(rig, directory):
    subprocess.run([f"{rig.release}/driftwood", "certs", directory], check=True, stdout=subprocess.DEVNULL)


def append(source, target):
    with open(source) as new, open(target, "a") as old:
        old.write(new.read())


def replace_credentials(rig):
    """Yields the new set's directory after each of the three steps, once every process has had time to read the files."""
    new = f"{rig.home}/data-credentials-new"
    make_credentials(rig, new)
    trusted = ["node/ca.pem", "program/ca.pem", "operator/ca.pem", "node/program-tokens.sha256", "node/operator-tokens.sha256"]
    shown = ["node/node.pem", "node/node.key", "program/token", "operator/token"]
    for put, files in (append, trusted), (shutil.copy, shown), (shutil.copy, trusted):
        for file in files:
            put(f"{new}/{file}", f"{rig.credentials}/{file}")
        time.sleep(4)
        yield new
    shutil.rmtree(new)


def back_up(rig):
    """Everything is stopped."""
    os.mkdir(f"{rig.home}/data-backup")
    subprocess.run(["cp", "-a", "--sparse=always", *[node.data for node in rig.nodes], f"{rig.home}/data-backup"], check=True)


def restore(rig):
    """Every program is stopped, and so is each of rig.nodes, which are the nodes of the backup. It leaves those running."""
    rig.name += "-restored"
    backup, restored = f"{rig.home}/data-backup", f"{rig.home}/data-restored"
    subprocess.run([f"{rig.release}/driftwood", "restore", "--from", backup, "--to", restored, "--cluster", rig.name], check=True, stdout=subprocess.DEVNULL)
    for node in rig.nodes:
        shutil.rmtree(node.data)
        os.rename(f"{restored}/{os.path.basename(node.data)}", node.data)
        power.forget(node, reboots=False)
    os.rmdir(restored)
    shutil.rmtree(backup)
    rig.start(*rig.nodes)


def back_up_online(rig):
    """Whether it has succeeded."""
    shutil.rmtree(f"{rig.home}/data-backup", ignore_errors=True)
    return rig.command("backup", f"--to={rig.home}/data-backup").returncode == 0


def passes_as_a_backup(rig):
    return subprocess.run([f"{rig.release}/driftwood", "restore", "--from", f"{rig.home}/data-backup"], capture_output=True).returncode == 0


def export(rig):
    return subprocess.run([f"{rig.release}/driftwood", "export", "--from", f"{rig.home}/data-backup"], check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()


def serve_views(rig, box):
    secured = [f"--credentials={rig.credentials}/operator", f"--node-credentials={rig.credentials}/node"] if rig.credentials else ["--insecure"]
    box.process = rig.spawn(box.enter + [f"{rig.release}/driftwood", "views", "serve", f"--seeds={rig.present_name()}@{rig.seeds}", f"--listen={box.address}", f"--data={box.data}",
                                         "--every=10s", "--gap=3s", "--keep=25s", "--hold=40s", "--cache=2m", *secured], f"{rig.home}/views.log")


def views_in(box):
    """Each view's directory by its instant, the oldest first."""
    epoch = datetime.datetime(1970, 1, 1)
    return {(epoch + datetime.timedelta(milliseconds=int(path.rsplit("-")[-1]))).isoformat(timespec="milliseconds") + "Z": path for path in sorted(glob.glob(f"{box.data}/view-*"))}


def on_a_view(rig, box, command, instant):
    """Whether it has succeeded."""
    return rig.command("views", command, instant, f"--views={rig.present_name()}@{box.address}").returncode == 0


def restore_by_a_plan(rig):
    """The old cluster is stopped, and rig.nodes are new ones. It leaves those running."""
    rig.name, rig.seeds = rig.name + "-r", ",".join(node.address for node in rig.nodes[:5])
    backup, plan = f"{rig.home}/data-backup", f"{rig.home}/plan"
    restore = [f"{rig.release}/driftwood", "restore", "--from", backup, "--plan", plan]
    subprocess.run(restore + ["--cluster", rig.name, "--nodes", ",".join(node.address for node in rig.nodes)], check=True, stdout=subprocess.DEVNULL)
    for node in rig.nodes:
        subprocess.run(restore + ["--node", node.address, "--to", node.data], check=True, stdout=subprocess.DEVNULL)
    os.remove(plan)
    shutil.rmtree(backup)
    rig.start(*rig.nodes)


def loses_nothing(rig, gone):
    """What `recover --gone` says before it does anything."""
    said = rig.command("recover", f"--gone={gone.address}").stdout
    return "Nothing confirmed can be lost" in said and "MAY BE LOST" not in said


def recover_without(rig, gone, wait):
    """Takes ids or addresses. Returns the command's result, which names a salvage if it can't prove that nothing is lost."""
    return rig.command("recover", "--gone=" + ",".join(map(str, gone)), "--force", f"--wait={wait}")


def salvage(rig, name, absent, wait="60s", releases=True):
    """Takes addresses, and accepts any loss that the command names. It says that the absent have stopped, and may end the hold. Whether it has finished."""
    words = ["salvage", f"--cluster={name}", f"--wait={wait}"] + [f"--without={address}" for address in absent]
    asked = re.findall(r"(--accept-loss|--stopped) ([\d,]*\d)", rig.command(*words).stdout)
    done = rig.command(*words, "--force", *[f"{option}={ids}" for option, ids in asked])
    if releases and done.returncode == 0 and "release-held" in done.stdout: done = rig.command("release-held", "--force", cluster=name)
    return done.returncode == 0


def groups_that_ask(status):
    """Those that wait for an operator's word, after a lost disk and a restart together. The directory is 0."""
    asking = [re.match(r"Shard (\d+)", problem) for problem in status["problems"] if "have no whole copy" in problem]
    return sorted({int(shard[1]) if shard else 0 for shard in asking})


def vouch_for(rig, groups):
    """Every node has been started, and no second disk is lost. The manual says that this loses nothing."""
    for group in [0] if 0 in groups else groups:
        rig.command("recover", group, "--force")
