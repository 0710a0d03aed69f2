package io.driftwood.heap;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.MemoryHelper;
import io.driftwood.platform.ProcessMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard frees goes back to the kernel, and nothing else does. */
@EnabledOnOs(OS.LINUX)
@Isolated // The helper is the whole process's.
class BlocksTest implements MemoryHelper {
    private static final int TOTAL_BYTES = 32 << 20;
    private static final MethodHandle MINCORE = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("mincore"),
                    FunctionDescriptor.of(
                            ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS));

    private final Queue<Runnable> left = new ConcurrentLinkedQueue<>();

    private record Filled(long address, int bytes, byte value) {
        static Filled allocate(int bytes, byte value) {
            Filled block = new Filled(Blocks.allocate(bytes), bytes, value);
            Memory.copyIn(block.expected(), 0, block.address, bytes);
            return block;
        }

        private byte[] expected() {
            byte[] expected = new byte[bytes];
            Arrays.fill(expected, value);
            return expected;
        }

        void checkAndFree() {
            byte[] found = new byte[bytes];
            Memory.copyOut(address, found, 0, bytes);
            assertEquals(-1, Arrays.mismatch(expected(), found));
            Blocks.free(address);
        }
    }

    @Override
    public long callerId() {
        return Thread.currentThread().threadId();
    }

    @Override
    public void add(Runnable work) {
        left.add(work);
    }

    @BeforeEach
    void appoint() {
        ProcessMemory.leaveTo(this);
    }

    @AfterEach
    void dismiss() {
        catchUp();
        ProcessMemory.leaveTo(null);
    }

    private void catchUp() {
        for (Runnable work; (work = left.poll()) != null; ) work.run();
    }

    /** One in each MiB stays, so that no long stretch is free. */
    @ParameterizedTest
    @ValueSource(ints = {200, 3000, 8264, 16_500, 65_600, 300_000})
    void pagesThatFreedBlocksSharedGoBack(int bytes) throws Throwable {
        List<Filled> kept = new ArrayList<>();
        List<Filled> freed = new ArrayList<>();
        for (int i = 0; i < TOTAL_BYTES / bytes; i++)
            (i % ((1 << 20) / bytes) == 0 ? kept : freed).add(Filled.allocate(bytes, (byte) -1));
        Set<Long> pages = pagesOf(freed);
        pages.removeAll(pagesOf(kept));
        Collections.shuffle(freed, new Random(1));
        for (int i = 0; i < freed.size(); i++) {
            freed.get(i).checkAndFree();
            if (i == freed.size() / 2) catchUp();
        }
        catchUp();
        long residentBytes = residentBytes(pages);
        kept.forEach(Filled::checkAndFree);
        assertTrue(residentBytes <= SlabArena.MAX_IDLE_BYTES, residentBytes + " bytes are resident");
    }

    @Test
    void aHelperThatIsBehindKeepsNoBlockFromBeingUsedAgain() {
        Set<Long> addresses = new TreeSet<>();
        for (int i = 0; i < 1000; i++) {
            long address = Blocks.allocate(2 << 20);
            addresses.add(address);
            Blocks.free(address);
        }
        assertEquals(1, addresses.size());
        assertTrue(left.size() <= 1);
    }

    @Test
    void blocksKeepTheirBytesWhileOthersAreFreedAndDiscarded() {
        Queue<Filled> shared = new ConcurrentLinkedQueue<>();
        var all = CompletableFuture.allOf(IntStream.range(0, 3)
                .mapToObj(seed ->
                        CompletableFuture.runAsync(() -> churn(new Random(seed), shared), Thread.ofPlatform()::start))
                .toArray(CompletableFuture<?>[]::new));
        while (!all.isDone()) catchUp();
        all.join();
        shared.forEach(Filled::checkAndFree);
    }

    private static void churn(Random random, Queue<Filled> shared) {
        int[] sizes = {1, 40, 1000, 4088, 4089, 8264, 8300, 70_000};
        List<Filled> mine = new ArrayList<>();
        for (int round = 0; round < 30; round++) {
            for (int i = 0; i < 1000; i++)
                mine.add(Filled.allocate(sizes[random.nextInt(sizes.length)], (byte) random.nextInt(1, 256)));
            mine.add(Filled.allocate(Slab.BYTES - random.nextInt(16), (byte) 1));
            Collections.shuffle(mine, random);
            while (mine.size() > 300) shared.add(mine.removeLast());
            for (Filled block; (block = shared.poll()) != null; ) block.checkAndFree();
        }
        shared.addAll(mine);
    }

    private static Set<Long> pagesOf(List<Filled> blocks) {
        Set<Long> pages = new TreeSet<>();
        int step = Memory.pageBytes();
        for (Filled block : blocks)
            for (long page = block.address & -step; page < block.address + block.bytes; page += step) pages.add(page);
        return pages;
    }

    private static long residentBytes(Set<Long> pages) throws Throwable {
        long bytes = 0;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment answer = arena.allocate(1);
            for (long page : pages) {
                boolean isMapped = (int) MINCORE.invokeExact(page, 1L, answer) == 0;
                if (isMapped && (answer.get(ValueLayout.JAVA_BYTE, 0) & 1) != 0) bytes += Memory.pageBytes();
            }
        }
        return bytes;
    }
}
