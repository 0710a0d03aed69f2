import io.driftwood.client.Driftwood;
import io.driftwood.client.ExpectationException;
import io.driftwood.client.HeapView;
import io.driftwood.client.HeapViews;
import io.driftwood.client.OutOfBoundsException;
import io.driftwood.client.collections.Restoration;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.freight.service.CustomerOrder;
import io.driftwood.freight.service.PlanningService;
import io.driftwood.freight.service.Reservation;
import io.driftwood.freight.service.Voyage;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Undoes a deploy that has moved orders onto one voyage, while the planners run. It can be run again, as after a failure. Arguments: the
 * seeds, the view server, the service's name, a time before the deploy, the instant of a view after its rollback, and the voyage.
 */
public class UndoDeploy {
    /** @param badPlan the id of the plan that the bad version left */
    record Suspect(String order, long badPlan) {}

    final PlanningService service;
    final HeapView good;
    final Restoration how;

    UndoDeploy(PlanningService service, HeapView good) {
        this.service = service;
        this.good = good;
        how = Restoration.DEFAULT
                .owning(Reservation.class)
                .sharing(Voyage.class, (tx, old) -> service.voyage(old.number()));
    }

    public static void main(String[] arguments) throws Exception {
        HeapViews views = HeapViews.at(arguments[1]);
        try (Driftwood heap = Driftwood.connect(arguments[0]);
                PlanningService service = new PlanningService(heap, arguments[2]);
                HeapView good = views.asOf(Instant.parse(arguments[3]));
                HeapView bad = views.open(Instant.parse(arguments[4]));
                ExecutorService threads = Executors.newFixedThreadPool(32)) {
            UndoDeploy undo = new UndoDeploy(service, good);
            List<Future<String>> outcomes = new ArrayList<>();
            for (Suspect suspect : undo.suspects(bad, Integer.parseInt(arguments[5])))
                outcomes.add(threads.submit(() -> undo.mend(suspect) + " " + suspect.order));
            for (Future<String> outcome : outcomes) System.out.println(outcome.get());
        }
    }

    /** Other programs have made good changes meanwhile, so only the bug's own mark can tell which to undo. */
    List<Suspect> suspects(HeapView bad, int voyage) {
        List<Suspect> suspects = new ArrayList<>();
        service.orders().changes(good, bad, change -> {
            CustomerOrder before = change.before();
            CustomerOrder after = change.after();
            if (before != null && after != null && !before.voyages().contains(voyage) && after.voyages().contains(voyage))
                suspects.add(new Suspect(change.key(), after.plan().ref().id()));
        });
        return suspects;
    }

    String mend(Suspect suspect) {
        try (TypedScope scope = service.scope()) {
            return scope.transact(tx -> mend(tx, suspect));
        } catch (OutOfBoundsException | ExpectationException fullOrCancelled) {
            return "needs-replan";
        }
    }

    String mend(TypedTransaction tx, Suspect suspect) {
        CustomerOrder wrong = service.orders().get(tx, suspect.order);
        if (wrong == null || wrong.plan().ref().id() != suspect.badPlan) return "skipped";
        CustomerOrder right = tx.get(service.orders().restore(tx, good, suspect.order, how));
        for (int number : wrong.voyages()) tx.add(service.voyage(number), Voyage.BOOKED, -wrong.slots());
        for (int number : right.voyages()) {
            Handle<Voyage> voyage = service.voyage(number);
            tx.expect(voyage, Voyage.CANCELLED, false);
            tx.add(voyage, Voyage.BOOKED, right.slots(), 0, tx.peek().get(voyage).capacity());
        }
        return "restored";
    }
}
