package io.driftwood.client.internal.routing;

import java.util.List;
import java.util.Set;

/** The places and channels that a request may wait for. */
public record Way(Set<Where> places, Set<Long> channels) {
    /** A waiting request keeps it, so the sets are compact ones. */
    public Way {
        places = Set.copyOf(places);
        channels = Set.copyOf(channels);
    }

    private record ToPlaces(Set<Where> places, boolean sends) {}

    /** @param place is empty for all that go to several */
    private record ToPlace(Set<Where> place, boolean sends) {}

    /** The keys of ever wider groups of requests that may be held up with it. Each kind has far fewer groups than the one before. */
    public List<Record> groups() {
        boolean sends = !channels.isEmpty();
        return List.of(this, new ToPlaces(places, sends), new ToPlace(places.size() == 1 ? places : Set.of(), sends));
    }
}
