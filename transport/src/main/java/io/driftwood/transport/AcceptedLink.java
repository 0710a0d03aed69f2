package io.driftwood.transport;

/** A link that a peer opened. It lasts as long as its connection: a peer that comes back gets a new one. */
final class AcceptedLink extends SocketLink {
    private final Role role;
    private final String token;
    private final String name;

    AcceptedLink(SocketContext context, Role role, String token, String name) {
        super(context, role);
        this.role = role;
        this.token = token;
        this.name = name;
    }

    @Override
    public Role role() {
        return role;
    }

    @Override
    public String token() {
        return token;
    }

    @Override
    public boolean isConnected() {
        return connection != null;
    }

    @Override
    boolean isGone() {
        return connection == null;
    }

    @Override
    void connect() {}

    @Override
    public String toString() {
        return name;
    }
}
