/**
 * A planning service, written as the manual suggests. Start at {@link io.driftwood.freight.service.PlanningService}.
 *
 * <pre>
 * orders, a map with four indexes -> CustomerOrder -> Itinerary -> three Voyages
 *                                                         |
 *                                                         +-> Reservation
 * </pre>
 *
 * Orders and itineraries are immutable, so a replan puts a new order in the map. Voyages are shared, and count their bookings.
 */
package io.driftwood.freight.service;
