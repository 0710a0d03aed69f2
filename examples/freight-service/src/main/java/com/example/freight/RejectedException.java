package com.example.freight;

/** The request makes sense, but cannot be granted. Thrown in a transaction, it leaves everything as it was. */
class RejectedException extends RuntimeException {
    RejectedException(String why) {
        super(why);
    }
}
