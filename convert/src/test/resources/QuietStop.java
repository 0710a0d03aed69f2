package io.driftwood.convert;

import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.simulator.world.World;
import java.nio.file.Path;

/**
 * Runs on the release's own simulator: {@code DIRECTORY SEED}. It saves the disks of a cluster that has had no fault. One program
 * is still connected, and its last reply has the shape of a take's: a reference, a 1, and that object's image.
 */
final class QuietStop {
    public static void main(String[] arguments) throws Exception {
        var scene = new PowerCuts(Long.parseLong(arguments[1]));
        scene.await("the cluster forms", () -> scene.cluster.map().rootShard() != 0);
        scene.workload.stop();
        scene.workload.programs().forEach(program -> program.die(true));
        var client = new VirtualClient("idle", scene.world, scene.net, scene.cluster.seeds());
        var scope = client.heap.scope();
        var calls = scope.async();
        Place here = Place.onShard(scene.cluster.map().rootShard());
        client.await(calls.setRoot("payments", client.await(calls.openChannel(here, 3))));
        Ref order = client.await(calls.allocate(here, Draft.of(1).longs(42)));
        client.await(calls.setRoot("order", order));
        Ref table = client.await(calls.allocate(here, Draft.of(3, 0, 1, 2).setBytes(1, new byte[] {9})));
        for (Ref value : new Ref[] {order, table}) {
            var batch = scope.batch();
            batch.swapEntry(table, new byte[] {1}, 8, value);
            batch.read(order);
            client.await(batch.commitAsync());
        }
        scene.world.runFor(20 * World.MS);
        scene.cutPower(Path.of(arguments[0]), client);
    }
}
