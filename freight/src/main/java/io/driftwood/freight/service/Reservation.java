package io.driftwood.freight.service;

/** An itinerary's hold on its slots. It is mutable, since the customer confirms it later. */
public record Reservation(int slots, boolean confirmed) {}
