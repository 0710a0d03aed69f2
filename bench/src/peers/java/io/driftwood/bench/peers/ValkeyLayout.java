package io.driftwood.bench.peers;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.driftwood.bench.planning.PlanningStore.Contents;
import io.driftwood.bench.planning.PlanningStore.Planned;
import io.driftwood.freight.service.OrderTerms;
import io.driftwood.freight.service.PlanningService;
import io.driftwood.freight.service.Voyage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the planning service's data is stored in Valkey, and read back for the audit. Values are packed strings, since a script's
 * cost is mostly in its commands, and one {@code MGET} or {@code MSET} takes many strings.
 *
 * <pre>
 * oID     an order: its version, slots, three voyages' keys, and "customer port due"
 * pID     its plan: the version, the three keys, and the order's id
 * hID     its hold: the slots, and whether it is confirmed
 * vNNNN   a voyage: its capacity, what is booked, and whether it is cancelled
 * iKEY    the set of ids that have a customer, a port or a voyage's key
 * due     the sorted set of ids by due time
 * </pre>
 */
final class ValkeyLayout implements Contents {
    private static final int VOYAGE_KEY_BYTES = 5;
    private static final List<String> VOYAGE_KEYS =
            IntStream.range(0, 10_000).mapToObj("v%04d"::formatted).toList();

    private final Lane<List<Object>, List<?>> reads = new Lane<>();

    /** The audit's threads share one pipeline. */
    ValkeyLayout(RedisConnection server) {
        reads.addThread(
                commands -> {
                    for (List<Object> command : commands) server.add(command);
                    return server.replies().stream()
                            .<List<?>>map(reply -> (List<?>) requireNonNull(reply))
                            .toList();
                },
                reads::flush);
    }

    static String voyageKey(int number) {
        return VOYAGE_KEYS.get(number);
    }

    static List<?> storing(Voyage voyage) {
        ByteBuffer value = ByteBuffer.allocate(2 * Integer.BYTES + 1)
                .putInt(Math.toIntExact(voyage.capacity()))
                .putInt(Math.toIntExact(voyage.booked()))
                .put((byte) (voyage.cancelled() ? 1 : 0));
        return List.of("SET", voyageKey(voyage.number()), value.array());
    }

    static List<List<?>> storing(OrderTerms order) {
        String id = order.id();
        List<String> voyages =
                order.voyages().stream().map(ValkeyLayout::voyageKey).toList();
        String legs = String.join("", voyages);
        String terms = (char) order.slots() + legs + order.customer() + " " + order.port() + " " + order.due();
        byte[] hold = {(byte) order.slots(), 0};
        List<List<?>> commands = new ArrayList<>();
        commands.add(
                List.of("MSET", "o" + id, stamped(order, terms), "p" + id, stamped(order, legs + id), "h" + id, hold));
        commands.add(List.of("ZADD", "due", Long.toString(order.due()), id));
        Stream.concat(Stream.of(order.customer(), order.port()), voyages.stream())
                .forEach(key -> commands.add(List.of("SADD", "i" + key, id)));
        return commands;
    }

    private static byte[] stamped(OrderTerms order, String rest) {
        return ByteBuffer.allocate(Integer.BYTES + rest.length())
                .putInt(Math.toIntExact(order.version()))
                .put(rest.getBytes(US_ASCII))
                .array();
    }

    static OrderTerms order(String id, byte[] value) {
        ByteBuffer in = ByteBuffer.wrap(value);
        int version = in.getInt();
        int slots = in.get();
        List<Integer> voyages = voyages(in);
        String[] rest = text(in, in.remaining()).split(" ", -1);
        return new OrderTerms(id, rest[0], rest[1], Long.parseLong(rest[2]), slots, version, voyages);
    }

    private static List<Integer> voyages(ByteBuffer in) {
        List<Integer> numbers = new ArrayList<>();
        for (int leg = 0; leg < PlanningService.LEGS; leg++)
            numbers.add(Integer.parseInt(text(in, VOYAGE_KEY_BYTES).substring(1)));
        return numbers;
    }

    private static String text(ByteBuffer in, int length) {
        byte[] bytes = new byte[length];
        in.get(bytes);
        return new String(bytes, US_ASCII);
    }

    @Override
    public long orderCount() {
        return list("KEYS", "o*").size();
    }

    @Override
    public @Nullable Planned order(String id) {
        List<?> values = list("MGET", "o" + id, "p" + id, "h" + id);
        if (values.contains(null)) return null;
        ByteBuffer plan = ByteBuffer.wrap((byte[]) values.get(1));
        int version = plan.getInt();
        List<Integer> legs = voyages(plan);
        return new Planned(
                order(id, (byte[]) values.get(0)),
                text(plan, plan.remaining()),
                version,
                legs,
                ((byte[]) values.get(2))[0]);
    }

    @Override
    public Voyage voyage(int number) {
        ByteBuffer in = ByteBuffer.wrap((byte[]) list("MGET", voyageKey(number)).getFirst());
        return new Voyage(number, in.getInt(), in.getInt(), in.get() != 0);
    }

    @Override
    public List<OrderTerms> ofCustomer(String customer) {
        return orders(list("SMEMBERS", "i" + customer));
    }

    @Override
    public List<OrderTerms> ofPort(String port) {
        return orders(list("SMEMBERS", "i" + port));
    }

    @Override
    public List<OrderTerms> dueIn(long from, long below) {
        return orders(list("ZRANGEBYSCORE", "due", Long.toString(from), "(" + below));
    }

    @Override
    public List<OrderTerms> onVoyage(int number) {
        return orders(list("SMEMBERS", "i" + voyageKey(number)));
    }

    private List<OrderTerms> orders(List<?> members) {
        if (members.isEmpty()) return List.of();
        List<String> ids =
                members.stream().map(id -> new String((byte[]) id, US_ASCII)).toList();
        List<?> values = list(Stream.concat(Stream.of("MGET"), ids.stream().map(id -> "o" + id))
                .toArray());
        return IntStream.range(0, ids.size())
                .mapToObj(i -> order(ids.get(i), (byte[]) values.get(i)))
                .toList();
    }

    private List<?> list(Object... command) {
        var reply = reads.add(List.of(command));
        reads.flush();
        return reply.join();
    }
}
