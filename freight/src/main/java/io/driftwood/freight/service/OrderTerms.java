package io.driftwood.freight.service;

import java.util.List;

/**
 * An order without its references, as the service takes it from a customer and reports it back.
 *
 * @param due in minutes
 * @param version how many times it has been replanned
 * @param voyages the numbers of those that it is booked on, which all differ
 */
public record OrderTerms(
        String id, String customer, String port, long due, int slots, long version, List<Integer> voyages) {
    /** The next version. */
    public OrderTerms movedTo(List<Integer> others) {
        return new OrderTerms(id, customer, port, due, slots, version + 1, others);
    }
}
