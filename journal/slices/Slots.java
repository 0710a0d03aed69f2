import io.driftwood.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** Fills shard 1 with chains of small objects. Shard 2 points to some of them, in no order, and a program keeps rewriting that. */
public class Slots {
    public static void main(String[] args) throws Exception {
        Driftwood heap = Driftwood.connect(args[0]);
        Scope top = heap.scope(Duration.ofSeconds(60));
        List<Ref> samples = new ArrayList<>();
        Ref head = top.allocate(Place.onShard(1), Draft.of(0, 1, 0, 0));
        Ref last = head;
        for (int batches = 0; batches < Integer.parseInt(args[1]) / 4096; batches++) {
            Batch batch = top.batch(Place.onShard(1));
            Ref next = last;
            for (int i = 0; i < 4096; i++) next = batch.allocate(Draft.of().refs(next));
            batch.setRef(head, 0, next).commit();
            samples.add(last = top.getRef(head, 0));
        }
        Collections.shuffle(samples);
        Ref[] all = samples.toArray(Ref[]::new);
        top.allocate(Place.onShard(2), Draft.of().refs(all));
        System.out.println("loaded " + System.currentTimeMillis());
        Thread.sleep(1000L * Integer.parseInt(args[2]));
        Runtime.getRuntime().halt(0);
    }
}
