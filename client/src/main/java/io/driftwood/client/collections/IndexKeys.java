package io.driftwood.client.collections;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.DamagedException;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Floats;
import io.driftwood.client.typed.Lookalikes;
import io.driftwood.client.typed.StoredRecord;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * B11: how one program works out a value's keys in an index. It starts from the stored fields, and never from the record that was put.
 *
 * <ol>
 *   <li>If the index is on a component, the key is a {@link ComponentKey}. Any other function that is declared for it must agree.
 *   <li>Otherwise the declared function is given the value as this program would read it.
 *   <li>Programs read a widened {@code float} differently. So a value is refused if its keys depend on how that is rounded. If the header
 *       lists no such float, it is the search that is refused: see {@link RoundingMarks}.
 *   <li>So it is for a program that would get other keys because of {@link Lookalikes}.
 * </ol>
 */
final class IndexKeys<V> {
    /** Each one more doubles the calls of the function for a write. */
    private static final int MAX_MIXED_IN_EVERY_WAY = 6;

    private static final String REPLACE_IT = ". Add an index with another name, and drop this one";

    final IndexDeclaration heaps;
    private final Class<V> type;
    private final @Nullable ComponentKey component;

    /** Null unless one is declared that is more than the component's accessor. */
    private final @Nullable Index<V, ?> function;

    private final Lookalikes lookalikes;
    private final Set<String> widened;
    private final boolean mayRound;

    /** Where an older program has floats and this one has none, and those of them that the header does not list. */
    private final Set<String> allWidened;

    private final Set<String> widenedUnlisted;

    /** Where this program has floats, and where it or an older one has. */
    private final Set<String> ownFloats;

    private final Set<String> allFloats;

    /** The {@link RoundingMarks} that stop this program's searches. */
    final Set<String> barringMarks;

    /** This program's floats, if it has widened others. Otherwise it is empty. */
    final Set<String> ownMixture;

    /** Of the check that begins once the header has that mixture. */
    final CheckProgress checkOfOwnMixture = new CheckProgress();

    /** The marks that the header is known to have. */
    final Set<String> marked = ConcurrentHashMap.newKeySet();

    private IndexKeys(
            Set<String> widenedHere,
            Lookalikes lookalikes,
            IndexDeclaration heaps,
            Class<V> type,
            @Nullable ComponentKey component,
            @Nullable Index<V, ?> function) {
        this.lookalikes = lookalikes;
        this.heaps = heaps;
        this.type = type;
        this.component = component;
        this.function = function;
        Set<String> own = component == null ? Floats.in(type) : Set.of();
        widened = new HashSet<>(heaps.floats());
        widened.removeAll(own);
        mayRound = !own.isEmpty() || !widened.isEmpty();
        allWidened = new TreeSet<>(component == null ? widenedHere : Set.of());
        allWidened.addAll(widened);
        ownFloats = own;
        allFloats = new TreeSet<>(allWidened);
        allFloats.addAll(own);
        barringMarks = new HashSet<>(own);
        barringMarks.removeAll(heaps.floats());
        ownMixture = allWidened.isEmpty() ? Set.of() : own;
        barringMarks.addAll(ofMixtures(ownMixture));
        widenedUnlisted = new HashSet<>(allWidened);
        widenedUnlisted.removeAll(heaps.floats());
    }

    /** Null if this program can't work them out. It throws if the two declarations show that they are of different indexes. */
    static <V> @Nullable IndexKeys<V> of(
            Set<String> widenedHere,
            Lookalikes lookalikes,
            IndexDeclaration heaps,
            @Nullable Index<V, ?> declared,
            Class<V> type) {
        String component = heaps.component();
        if (declared == null)
            return component == null
                    ? null
                    : new IndexKeys<>(
                            widenedHere, lookalikes, heaps, type, ComponentKey.of(component, heaps.keys()), null);
        if (heaps.isOfEarlierRelease()) component = declared.component;
        boolean isAccessor = component != null && declared.component != null;
        boolean isSameType = declared.codec.matches(heaps.keys());
        if (!isSameType && !(isAccessor && Widths.areOfOneKind(declared.codec, heaps.keys())))
            throw new DeclarationException(
                    "the heap has the index '" + heaps.name() + " by " + heaps.keys() + "', not '" + heaps.name()
                            + " by " + declared.codec.declaration() + "'" + declared.codec.advice());
        if (component == null) return new IndexKeys<>(widenedHere, lookalikes, heaps, type, null, declared);
        if (isAccessor && !component.equals(declared.component))
            throw new DeclarationException("the heap has the index " + heaps.name() + " on the component " + component
                    + ", not on " + declared.component + ". Give this one another name");
        String keys = isSameType ? declared.codec.declaration() : heaps.keys();
        return new IndexKeys<>(
                widenedHere, lookalikes, heaps, type, ComponentKey.of(component, keys), isAccessor ? null : declared);
    }

    /** For one that the heap does not have yet. */
    static <V> IndexKeys<V> unbuilt(
            Set<String> widenedHere, Lookalikes lookalikes, Index<V, ?> declared, Class<V> type) {
        return requireNonNull(of(widenedHere, lookalikes, IndexDeclaration.of(declared, type), declared, type));
    }

    /** Whether the declarations alone show that this program's index is the heap's. */
    boolean isProven() {
        return heaps.component() != null && function == null;
    }

    /** The keys of a value that is to go in. It throws unless every program would find the value by them. */
    NavigableSet<byte[]> toAdd(@Nullable StoredRecord value, byte[] inMap) {
        if (value == null) return new TreeSet<>(Keys.ORDER);
        if (!value.isImmutable())
            throw new DeclarationException("the map has an index called " + this + ", so it can't hold a " + value
                    + ", which is not @Immutable");
        NavigableSet<byte[]> keys = keysOf(value, inMap, widened);
        if (component != null && keys.isEmpty()) component.checkOwnParts(value);
        if (component != null && function != null && !keys.equals(asDeclared(value, inMap))) throw mismatch();
        return keys;
    }

    NavigableSet<byte[]> toRemove(@Nullable StoredRecord value, byte[] inMap) {
        return value == null ? new TreeSet<>(Keys.ORDER) : keysOf(value, inMap, Set.of());
    }

    /** Whether its keys take the whole record, and it has something that this program's has no place for. */
    boolean cannotRead(StoredRecord value) {
        if (component != null) return false;
        try {
            value.as(type);
            return false;
        } catch (WrongTypeException isOfANewerProgram) {
            return true;
        }
    }

    /** B8: for an index that the value is not going into now. If it never could, that is for the build to say. */
    NavigableSet<byte[]> toCount(StoredRecord value, byte[] inMap) {
        try {
            return asDeclared(value, inMap);
        } catch (DeclarationException | WrongTypeException hasNone) {
            return new TreeSet<>(Keys.ORDER);
        }
    }

    /** The keys by which this program expects to find a value. */
    NavigableSet<byte[]> asDeclared(StoredRecord value, byte[] inMap) {
        return function != null ? function.treeKeys(value.as(type), inMap) : ofComponent(value, inMap);
    }

    private NavigableSet<byte[]> keysOf(StoredRecord value, byte[] inMap, Set<String> floatsElsewhere) {
        if (component != null) return ofComponent(value, inMap);
        NavigableSet<byte[]> keys = asDeclared(value, inMap);
        V other = mayRound ? value.roundedOtherwise(type, floatsElsewhere) : null;
        if (other == null || keys.equals(requireNonNull(function).treeKeys(other, inMap))) return keys;
        throw dependOnRounding("this " + value);
    }

    /** Whether the value has too many mixtures to try, so that it matters which ones programs have. */
    boolean needsMixturesInUse(@Nullable StoredRecord value) {
        if (value == null || allFloats.size() <= MAX_MIXED_IN_EVERY_WAY) return false;
        Set<String> mixed = mixedIn(value);
        return mixed.size() > MAX_MIXED_IN_EVERY_WAY
                && !marked.containsAll(ofMixtures(mixed))
                && roundedIn(value).size() > MAX_MIXED_IN_EVERY_WAY;
    }

    /** Where programs may differ in their floats. Only the value can show that a newer one has widened this program's own. */
    private Set<String> mixedIn(StoredRecord value) {
        return !ownFloats.isEmpty() && isReadOtherwise(value, Set.of()) ? allFloats : allWidened;
    }

    /**
     * The marks, not known to be in the header, that warn the programs whose floats or lookalikes could give the value other keys.
     *
     * @param inUse the header's mixtures, if it {@link #needsMixturesInUse needs them}
     */
    Set<String> marksFor(@Nullable StoredRecord value, byte[] inMap, List<Set<String>> inUse) {
        if (value == null || (allFloats.isEmpty() && !mayHaveLookalikes())) return Set.of();
        Set<String> marks =
                new HashSet<>(lookalikes.marksFor(value, type, marked, fewer -> hasOtherKeys(value, inMap, fewer)));
        if (!marked.containsAll(widenedUnlisted) && hasOtherKeys(value, inMap, allWidened))
            marks.addAll(widenedUnlisted);
        Set<String> mixed = mixedIn(value);
        if (mixed.size() > 1
                && !marked.containsAll(ofMixtures(mixed))
                && Stream.concat(mixtures(value), inUse.stream())
                        .anyMatch(floats -> hasOtherKeys(value, inMap, floats))) marks.addAll(ofMixtures(mixed));
        if (!marked.containsAll(ofUntried(mixed)) && needsMixturesInUse(value)) marks.addAll(ofUntried(mixed));
        return Set.copyOf(marks);
    }

    static List<String> ofUntried(Set<String> components) {
        return components.stream().map(name -> "+" + name).toList();
    }

    private static List<String> ofMixtures(Set<String> components) {
        return components.stream().map(name -> "*" + name).toList();
    }

    /** The floats that a version between the first and this one may have. Of too many, it gives each alone, and all but each. */
    private Stream<Set<String>> mixtures(StoredRecord value) {
        List<String> names = roundedIn(value);
        if (names.size() > MAX_MIXED_IN_EVERY_WAY)
            return Stream.concat(
                    Stream.of(allWidened),
                    names.stream()
                            .flatMap(one -> Stream.of(
                                    Set.of(one),
                                    names.stream()
                                            .filter(other -> !other.equals(one))
                                            .collect(Collectors.toSet()))));
        return IntStream.range(1, 1 << names.size())
                .mapToObj(bits -> names.stream()
                        .filter(name -> (bits & (1 << names.indexOf(name))) != 0)
                        .collect(Collectors.toSet()));
    }

    private List<String> roundedIn(StoredRecord value) {
        return mixedIn(value).stream().filter(name -> isRounded(value, name)).toList();
    }

    private boolean isRounded(StoredRecord value, String name) {
        Set<String> differingThere = new HashSet<>(ownFloats);
        if (!differingThere.remove(name)) differingThere.add(name);
        return isReadOtherwise(value, differingThere);
    }

    private boolean isReadOtherwise(StoredRecord value, Set<String> floats) {
        try {
            return value.roundedOtherwise(type, floats) != null;
        } catch (RuntimeException | AssertionError isRefusedOnceRounded) {
            return true;
        }
    }

    private boolean hasOtherKeys(StoredRecord value, byte[] inMap, Set<String> floats) {
        Supplier<@Nullable V> rounded = () -> value.roundedOtherwise(type, floats);
        return hasOtherKeys(value, inMap, rounded);
    }

    private boolean hasOtherKeys(StoredRecord value, byte[] inMap, Supplier<? extends @Nullable V> readOtherwise) {
        try {
            V other = readOtherwise.get();
            return other != null
                    && !asDeclared(value, inMap).equals(requireNonNull(function).treeKeys(other, inMap));
        } catch (RuntimeException | AssertionError hasNoKeysThere) {
            return true;
        }
    }

    /** Whether the header is known to stop this program's searches, because of its floats. */
    boolean isBarred() {
        return !Collections.disjoint(barringMarks, marked);
    }

    /** Whether the same function may have given the value's writer other keys, and no search by this program relies on them. */
    boolean isExcusedByRounding(StoredRecord value, byte[] inMap) {
        return isBarred()
                && isReadOtherwise(value, Set.of())
                && Stream.concat(Stream.of(Set.<String>of()), mixtures(value))
                        .anyMatch(floats -> hasOtherKeys(value, inMap, floats));
    }

    boolean mayHaveLookalikes() {
        return component == null && lookalikes.arePossible();
    }

    /** Throws if one of the header's marks says that this program's searches could miss an entry. */
    void checkNotBarredBy(Set<String> marks) {
        if (!Collections.disjoint(barringMarks, marks)) throw dependOnRounding("some values");
        if (marks.stream().anyMatch(lookalikes::standsForThisProgram)) throw dependOnLookalikes();
    }

    WrongTypeException dependOnLookalikes() {
        return new WrongTypeException(
                "the index " + this + " has other keys than this program gives some values. Those have elements"
                        + " of a Set, or keys of a Map, that look alike to it. Upgrade this program. If the function has been changed, use another name");
    }

    WrongTypeException dependOnRounding(String values) {
        return new WrongTypeException("the keys of " + values + " in the index " + this + " depend on a number that"
                + " is a float in one program and a double in another" + REPLACE_IT
                + ", in a program that has the double");
    }

    private NavigableSet<byte[]> ofComponent(StoredRecord value, byte[] inMap) {
        NavigableSet<byte[]> keys = new TreeSet<>(Keys.ORDER);
        try {
            byte[] key = requireNonNull(component).in(value);
            if (key != null) keys.add(Index.treeKey(key, inMap));
            return keys;
        } catch (WrongTypeException tooWide) {
            throw new WrongTypeException("this " + value + " does not fit the index '" + this + " by " + heaps.keys()
                    + "': " + tooWide.getMessage() + REPLACE_IT);
        } catch (DeclarationException lacking) {
            throw new DeclarationException("the map has an index called " + this + ", but " + lacking.getMessage());
        }
    }

    DamagedException damage() {
        return new DamagedException("the index " + this + " does not have the keys that its function gives."
                + " A salvage may have lost writes to it or its map: drop the index, and"
                + " open the map again to build it anew. If the function has been changed, use another name");
    }

    DeclarationException mismatch() {
        return new DeclarationException("the index " + this + " does not have the keys that its function gives."
                + " If that has been changed, drop the index, and use another name");
    }

    @Override
    public String toString() {
        return heaps.name();
    }
}
