package io.driftwood.bench.peers;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.driftwood.bench.planning.PlanningData;
import io.driftwood.bench.planning.PlanningStore;
import io.driftwood.freight.service.OrderTerms;
import io.driftwood.freight.service.Voyage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;

/**
 * The planning service on Valkey or Redis. A script can use only one server's keys, and a replan may use any voyage, so all the
 * data is on one primary. One call of the script does a whole batch of replans, with six commands for each.
 */
final class ValkeyPlanning implements PlanningStore {
    /**
     * For each replan the arguments are the order, a count, and so many voyages' keys. The answer is the new order, or nil if it
     * is declined. {@link ValkeyLayout} describes the values. The three indexes whose keys do not change are left alone.
     */
    private static final String REPLAN_ALL = """
            local call, pack, split, unpack, sub = redis.call, struct.pack, struct.unpack, unpack, string.sub

            local function replan(id, first, count)
              local order_key, plan_key = 'o' .. id, 'p' .. id
              local read = call('MGET', order_key, plan_key, unpack(ARGV, first, first + count - 1))
              local version, slots, a, b, c, rest = split('>i4Bc5c5c5', read[1])
              if read[2] ~= sub(read[1], 1, 4) .. a .. b .. c .. id then error(id .. " has another's plan") end

              -- The three with the most room, of those that will sail.
              local best, rooms = {}, {}
              for i = 1, count do
                local capacity, booked, cancelled = split('>i4i4B', read[i + 2])
                if cancelled == 0 then
                  local room, at = capacity - booked, #best + 1
                  while at > 1 and rooms[at - 1] < room and count > 3 do
                    if at <= 3 then best[at], rooms[at] = best[at - 1], rooms[at - 1] end
                    at = at - 1
                  end
                  if at <= 3 then best[at], rooms[at] = i, room end
                end
              end
              if #best < 3 then return false end

              local x, y, z = ARGV[first + best[1] - 1], ARGV[first + best[2] - 1], ARGV[first + best[3] - 1]
              local stamp, legs = pack('>i4', version + 1), x .. y .. z
              local order = stamp .. sub(read[1], 5, 5) .. legs .. sub(read[1], rest)
              local writes = {order_key, order, plan_key, stamp .. legs .. id, 'h' .. id, pack('BB', slots, 0)}
              local joined, left = {}, {}
              for i = 1, 3 do
                local key = ARGV[first + best[i] - 1]
                if key ~= a and key ~= b and key ~= c then
                  local capacity, booked = split('>i4i4', read[best[i] + 2])
                  if booked + slots > capacity then return false end
                  joined[#joined + 1] = key
                  writes[#writes + 1] = key
                  writes[#writes + 1] = pack('>i4i4B', capacity, booked + slots, 0)
                end
              end
              for _, key in ipairs({a, b, c}) do
                if key ~= x and key ~= y and key ~= z then left[#left + 1] = key end
              end
              if #left > 0 then
                for i, voyage in ipairs(call('MGET', unpack(left))) do
                  local capacity, booked, cancelled = split('>i4i4B', voyage)
                  if booked < slots then return false end
                  writes[#writes + 1] = left[i]
                  writes[#writes + 1] = pack('>i4i4B', capacity, booked - slots, cancelled)
                end
              end
              call('MSET', unpack(writes))
              for i = 1, #left do call('SMOVE', 'i' .. left[i], 'i' .. joined[i], id) end
              return order
            end

            local answers, at = {}, 1
            while ARGV[at] do
              local count = tonumber(ARGV[at + 1])
              answers[#answers + 1] = replan(ARGV[at], at + 2, count)
              at = at + 2 + count
            end
            return answers""";

    /** Each has one batch in flight, so that the primary works on one while another waits for the replica. */
    private static final int LANES = 3;

    private static final int LOAD_BATCH = 1000;

    private final List<Lane<Request, Ending>> lanes = new ArrayList<>();
    private final AtomicLong requests = new AtomicLong();
    private final DoubleSupplier serversCpuS;

    private record Request(String order, List<Integer> voyages) {}

    /** Loads the data into the empty primary at this port, which has one replica. */
    ValkeyPlanning(int port, PlanningData data, DoubleSupplier serversCpuS) throws IOException, InterruptedException {
        this.serversCpuS = serversCpuS;
        String script;
        try (RedisConnection primary = new RedisConnection(port)) {
            for (Voyage voyage : data.voyages()) primary.add(ValkeyLayout.storing(voyage));
            for (int number = 0; number < data.orders(); number++) {
                for (List<?> command : ValkeyLayout.storing(data.order(number))) primary.add(command);
                if (number % LOAD_BATCH == 0) primary.replies();
            }
            primary.repliesOnceReplicated();
            script = new String((byte[]) requireNonNull(primary.call("SCRIPT", "LOAD", REPLAN_ALL)), US_ASCII);
        }
        for (int i = 0; i < LANES; i++) lanes.add(new Lane<>());
        for (Lane<Request, Ending> lane : lanes) {
            RedisConnection primary = new RedisConnection(port);
            lane.addThread(batch -> replanAll(primary, script, batch), this::flush);
        }
    }

    private static List<Ending> replanAll(RedisConnection primary, String script, List<Request> batch)
            throws IOException {
        List<String> command = new ArrayList<>(List.of("EVALSHA", script, "0"));
        for (Request request : batch) {
            command.add(request.order());
            command.add(Integer.toString(request.voyages().size()));
            for (int voyage : request.voyages()) command.add(ValkeyLayout.voyageKey(voyage));
        }
        primary.add(command);
        List<?> answers =
                (List<?>) requireNonNull(primary.repliesOnceReplicated().getFirst());
        List<Ending> endings = new ArrayList<>();
        for (int i = 0; i < batch.size(); i++) {
            List<OrderTerms> stored = answers.get(i) instanceof byte[] order
                    ? List.of(ValkeyLayout.order(batch.get(i).order(), order))
                    : List.of();
            endings.add(new Ending(stored.isEmpty() ? Verdict.DECLINED : Verdict.COMMITTED, 1, stored));
        }
        return endings;
    }

    @Override
    public CompletableFuture<Ending> replan(String order, List<Integer> voyages) {
        return lanes.get((int) (requests.getAndIncrement() % LANES)).add(new Request(order, voyages));
    }

    @Override
    public void flush() {
        lanes.forEach(Lane::flush);
    }

    /** Each replan counts as one, though a batch shares a command. */
    @Override
    public long requests() {
        return requests.get();
    }

    @Override
    public double serverCpuS() {
        return serversCpuS.getAsDouble();
    }
}
