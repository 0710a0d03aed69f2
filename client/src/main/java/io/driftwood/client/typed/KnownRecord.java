package io.driftwood.client.typed;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a writer knows of a record: from its class, or from the heap's declaration.
 *
 * @param label what messages call it
 * @param size how many positions it knows of
 * @param original how many its first declaration had. A class does not know, and gives its size
 * @param hidden the positions that the writer's class has {@link Retired}, and so has no member for
 */
record KnownRecord(String name, String label, int size, int original, List<Member> members, List<Integer> hidden) {
    /**
     * One of its components.
     *
     * @param type as wide as it is known to be
     * @param rounds whether a number that is given for it may lose digits
     * @param absent the plain value that a stored null reads as
     * @param empty the one that a record which is older than the component has
     * @param isRetired whether some other program has retired it
     */
    record Member(
            String name,
            String type,
            boolean rounds,
            int position,
            Structure structure,
            @Nullable Object absent,
            @Nullable Object empty,
            boolean isRetired) {
        /** Its place in a nested record's plain value, or what stands for that if it is empty. */
        @Nullable
        Object plainIn(List<?> components) {
            if (position >= components.size()) return empty;
            Object plain = components.get(position);
            return plain != null ? plain : absent;
        }

        /** Whether a value that was given for it is just what it would be if it had been given for the other. */
        boolean fitsIn(Member other) {
            return type.equals(other.type) || (!rounds && SimpleTypes.widens(type, other.type));
        }

        /** Whether it has anything that is worth refusing a write for. */
        boolean hasDataIn(List<?> components) {
            Object plain = plainIn(components);
            return !isRetired && plain != null && !structure.matches(plain, empty, Structure.Sight.WHOLE);
        }
    }

    @Nullable
    Member member(String called) {
        for (Member member : members) if (member.name.equals(called)) return member;
        return null;
    }

    boolean hasHiddenValues(List<?> plain) {
        for (int at : hidden) if (at < plain.size() && plain.get(at) != null) return true;
        return false;
    }

    List<?> unknownIn(List<?> components) {
        return components.subList(Math.min(size, components.size()), components.size());
    }
}
