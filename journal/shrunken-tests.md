# Tests that shrank

**Decision.** Eight tests had lost many lines since `d0293a16`, and no review had named them. Each deleted case was read against today's product and tests, by someone who had not deleted it.
Three checks had been lost, and are back. The rest tested what has gone from the product, or are made elsewhere.

Six of the eight shrank in `cda1ebad`, since when [no function of a program's makes a key](indexes-are-data.md). `IndexPathsTest.aLambdaIsRefusedAtOnceAndToldWhatToWrite` holds that.

| test | what it checked | verdict |
|---|---|---|
| `OlderViewsTest` | A set's elements that look alike to an older program hide no entry, and stop no opening | **Elsewhere,** and stricter: `IndexesRunNoCodeTest.elementsThatLookAlikeToAProgramHideNoEntryFromIt` takes no refusal for an answer, and has the retired component too |
| | Which versions' searches such elements, or rounded floats, make the map refuse | **Gone.** Nothing is refused for that. `aKeyThatWasComputedFromFloatsIsTheOneThatEveryVersionReadsAndFinds` has the lorry |
| `SeveralWidenedFloatsTest` | Writers try each mixture of floats and doubles on the function, and mark the header | **Gone,** with `RoundingMarks`. `IndexPropertyTest` searches a widened float under three versions |
| `HeaderMarksTest` | A commit keeps all its marks | **Gone** |
| | No constructor sees a made-up value, and two writes don't conflict on the header | **Elsewhere:** `noRecordIsMadeToWriteOrBuildHoweverLargeASetIs` and `writesOfSuchSetsToDifferentKeysNeitherConflictNorTouchTheHeader`. Two were known bugs, and now pass |
| `IndexCheckTest` | What it costs to try a function on every entry, at `open` or in a search | **Gone.** `IndexPathsTest.openingAMapDoesNotReadItsEntries` is stricter |
| | `open` holds only a few large values at once | **Lost, and restored** as `LargeIndexedValuesTest`, with the same values and heap. `open` still reads every value when it builds or replaces an index |
| `WidenedIndexTest` | Six cases of lambdas on floats | **Gone.** A float inside a collection is in `IndexPropertyTest` |
| | Each width searches an index of the other's | **Partly gone,** on purpose: a `Double` search of a `Float` index is refused, as is a record with floats at another width. The test asserts each refusal, and compares every other search with a scan |
| `ChangedIndexTest` | A changed lambda is noticed from the entries | **Gone.** Another path is refused from the header alone, even in an empty map, which the test checks |
| | An index that records no component opens, and a search gives no entry that lacks its key | **Elsewhere:** `LegacyIndexTest.oneThatDeclaresItsNameReplacesItOnce`, and the mistaken path in `IndexUpgradeTest` |
| `SeedsTest` | The seeds vote on the cluster, and dead ones break a tie | **Gone** in `14db95f2`: a program names its cluster. Each case of a lone stray seed is still there, and now tries a command that changes something too |
| | Live seeds of two clusters, with no name, are an error | **Lost, and restored** as `withNoNameNeitherOfTwoClustersIsJoinedHoweverManySeedsOneHas` |
| | The map remembers the addresses that it has forgotten | **Lost, and restored** in `ClusterMapTest`. Today's programs don't read them, but those of protocol 10 do, during an upgrade. It checks the map, and not such a program |
| `ConvertTest` | Nothing: the lines were its fixture | **Moved** to `ReleaseCase` in `352f75b4`. Every case is still there, with one more |
