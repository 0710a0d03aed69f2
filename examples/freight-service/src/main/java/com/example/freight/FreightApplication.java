package com.example.freight;

import io.driftwood.client.Driftwood;
import io.driftwood.client.typed.Schema;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;

@SpringBootApplication
public class FreightApplication {
    public static void main(String[] args) {
        SpringApplication.run(FreightApplication.class, args);
    }

    /** The starter has connected. This tells the heap our types, and whatever types they lead to. */
    @Bean
    static Schema schema(Driftwood heap) {
        return Schema.declare(heap, Sailing.class, Shipment.class, ScanInbox.Job.class);
    }
}
