import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ClosedException;
import io.driftwood.client.PartlyDoneException;
import io.driftwood.client.Ref;
import io.driftwood.client.Watch;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.NullMarked;

/**
 * Random transactions on objects, maps, indexes and lists. Each one that writes puts its seed in a log, and {@link ModelJudge} runs
 * those again in that order on plain collections.
 */
@NullMarked
final class ModelLoad {
    private static final int THREADS = 8;
    private static final int LAST_READS = 60;
    private static final long WATCH_US = 2_000_000;

    private final ModelFiles files;
    private final Consumer<ModelLine> record;

    ModelLoad(Path home, int life) throws IOException {
        files = new ModelFiles(home);
        record = files.writerFor(life);
    }

    static void create() {
        Board.ALL.forEach(HeapBoard::create);
    }

    void start() {
        Program.start(THREADS, 4, (_, scope) -> step(HeapBoard.schema().in(scope)));
        Program.start(1, 0, (_, _) -> watch(HeapBoard.of(Program.anyOf(Board.ALL))));
        Program.start(
                1, 1500, (_, scope) -> disturb(HeapBoard.schema().in(scope), HeapBoard.of(Program.anyOf(Board.ALL))));
    }

    /** All threads of all programs keep to the same two boards for a second, so that they meet. */
    private void step(TypedScope scope) {
        long turn = Call.now() / 1_000_000 * 2 + Program.dice(2);
        HeapBoard heap = HeapBoard.of(Board.ALL.get(Math.floorMod(turn, Board.ALL.size())));
        int dice = Program.dice(10);
        Script.Kind kind = dice == 0 ? Script.Kind.PLAIN_READ : dice < 3 ? Script.Kind.READS : Script.Kind.WRITES;
        new ScriptCall(heap, heap.top(), Script.newSeed(kind)).make(scope, record);
    }

    private void watch(HeapBoard heap) throws InterruptedException {
        long seed = Script.newSeed(Script.Kind.READS);
        var query = new ScriptCall(heap, heap.top(), seed);
        try (Watch<List<String>> watch = HeapBoard.schema().watch(query::attempt)) {
            for (long end = Call.now() + WATCH_US; Call.now() < end && !Program.stopping; Program.sleep(40)) {
                long start = Call.now();
                try {
                    List<String> answers = watch.next(Duration.ofMillis(500));
                    record.accept(new ModelLine(
                            Call.newId(),
                            heap.board.number(),
                            seed,
                            ModelLine.Outcome.DONE,
                            start,
                            Call.now(),
                            List.of(),
                            answers));
                } catch (TimeoutException _) {
                    // Nothing that it reads has changed.
                }
            }
        }
    }

    /** Nothing here may change an answer. */
    private static void disturb(TypedScope scope, HeapBoard heap) {
        Stored.Top top = heap.top();
        int how = Program.dice(12);
        new Call("model", "disturb")
                .with("many", true)
                .writing()
                .allowing(PartlyDoneException.class)
                .run(() -> {
                    if (how == 0) buildAndDropAnIndex(heap);
                    else if (how == 1) heap.sorted.spread();
                    else if (!heap.board.isTogether()) {
                        Handle<Stored.Link> link = heap.hashed.handle(scope, (long) Program.dice(heap.board.keys()));
                        Ref moving = link != null && how < 7
                                ? link.ref()
                                : Program.anyOf(top.cells()).ref();
                        scope.raw().migrate(moving, Program.world().somewhere());
                    }
                    return how;
                });
    }

    private static void buildAndDropAnIndex(HeapBoard heap) {
        var byId = Index.<Stored.Item, Long>of("id", Long.class, Stored.Item::id);
        try {
            HeapSortedMap.open(HeapBoard.schema(), heap.board.root("sorted"), String.class, Stored.Item.class, byId)
                    .close();
            heap.sorted.dropIndex("id");
        } catch (BadArgumentException | ClosedException raced) {
            // Another program has dropped it meanwhile, or the map has used up its numbers for indexes.
            System.err.println("index: " + raced);
        }
    }

    /** Once every load has stopped. It leaves nothing in the heap. */
    void audit() throws IOException {
        for (Board board : Board.ALL) {
            HeapBoard heap = HeapBoard.of(board);
            try (TypedScope scope = HeapBoard.patientScope()) {
                files.writeLog(board, heap.readLog(scope));
                for (int i = 0; i < LAST_READS; i++) {
                    try {
                        new ScriptCall(heap, heap.top(), Script.newSeed(Script.Kind.READS)).make(scope, record);
                    } catch (Call.Failed _) {
                        // It is in the record.
                    }
                }
                heap.remove(scope);
            }
        }
    }
}
