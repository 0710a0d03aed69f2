package io.driftwood.storage;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files of one of the logs in a node's directory. Those of log 3 have names that end in {@code @3}, and those of log 0 have no
 * such ending. So whatever copies, seals or sets aside a directory treats all its logs alike.
 */
public final class DiskPart implements Disk {
    private static final Pattern NUMBERED = Pattern.compile("(?:log-|checkpoint-|record-|reserve).*@([1-9][0-9]?)");

    private final Disk whole;
    private final int number;
    private final String ending;
    /** A log uses the same few files again and again, so each name is made once. */
    private final Map<String, String> names = new HashMap<>();

    public DiskPart(Disk whole, int number) {
        this.whole = whole;
        this.number = number;
        ending = ending(number);
    }

    /** What the names of a log's files end with. */
    public static String ending(int number) {
        return number == 0 ? "" : "@" + number;
    }

    /** The log that a file belongs to. */
    public static int numberOf(String file) {
        Matcher numbered = NUMBERED.matcher(file);
        return numbered.matches() ? Integer.parseInt(numbered.group(1)) : 0;
    }

    /** How many logs must be opened for no file to be left out. It blocks. */
    public static int count(Disk whole) {
        return whole.list().stream().mapToInt(DiskPart::numberOf).max().orElse(0) + 1;
    }

    private String name(String file) {
        String name = names.get(file);
        if (name == null) {
            name = file + ending;
            names.put(file, name);
        }
        return name;
    }

    @Override
    public int blockBytes() {
        return whole.blockBytes();
    }

    @Override
    public ByteBuffer allocate(int bytes) {
        return whole.allocate(bytes);
    }

    @Override
    public List<String> list() {
        return whole.list().stream()
                .filter(file -> numberOf(file) == number)
                .map(file -> file.substring(0, file.length() - ending.length()))
                .sorted()
                .toList();
    }

    @Override
    public long size(String file) {
        return whole.size(name(file));
    }

    @Override
    public void readNow(String file, long offset, ByteBuffer into) {
        whole.readNow(name(file), offset, into);
    }

    @Override
    public void read(String file, long offset, ByteBuffer into, Completion completion) {
        whole.read(name(file), offset, into, completion);
    }

    @Override
    public void write(IoQueue queue, String file, long offset, ByteBuffer from, boolean sync, Completion completion) {
        whole.write(queue, name(file), offset, from, sync, completion);
    }

    @Override
    public void shrink(String file, long bytes, Completion completion) {
        whole.shrink(name(file), bytes, completion);
    }

    @Override
    public void space(Consumer<@Nullable Space> callback) {
        whole.space(callback);
    }

    @Override
    public Space spaceNow() {
        return whole.spaceNow();
    }
}
