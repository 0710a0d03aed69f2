package io.driftwood.bench;

import io.driftwood.admin.CommandException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Some of a machine's cores, to be shared out among processes. */
public record CoreSet(List<Integer> numbers) {
    /** From a list such as {@code 0-3,8}, or "" for none. */
    public static CoreSet parse(String list) {
        List<Integer> numbers = new ArrayList<>();
        for (String range : list.isEmpty() ? new String[0] : list.split(",", -1)) {
            if (!range.matches("\\d{1,4}(-\\d{1,4})?"))
                throw new CommandException("'" + list + "' is not a list of cores such as 0-3,8");
            String[] ends = range.split("-", -1);
            IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                    .forEach(numbers::add);
        }
        return new CoreSet(numbers);
    }

    public int size() {
        return numbers.size();
    }

    /** One process's part, as {@code taskset -c} takes it. If the cores don't divide evenly, each process gets them all. */
    public String share(int index, int of) {
        int each = size() / of;
        List<Integer> part = each * of == size() ? numbers.subList(index * each, (index + 1) * each) : numbers;
        return part.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
