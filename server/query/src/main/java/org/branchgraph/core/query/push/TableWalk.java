package org.branchgraph.core.query.push;

import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.plan.Fragment;
import org.branchgraph.core.query.plan.Route;
import org.branchgraph.core.query.run.TableRun;
import org.branchgraph.core.query.table.Catchment;
import org.branchgraph.core.query.table.DeadEnds;
import org.branchgraph.core.query.table.EntityTable;
import org.branchgraph.core.query.table.Flood;
import org.branchgraph.core.query.table.Patch;
import org.branchgraph.core.query.table.Wiring;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/** A worker's walk over a table, and its run of the fragment on the nodes that it reaches. */
final class TableWalk {
  /** All of a walk's findings come in one reply, of up to so many times a request's room. */
  private static final int ROOMS_MAX = 32;

  private final FragmentRequest request;
  private final Route route;
  private final EntityTable base;
  private final Patch patch;

  /** The hidden rows, and those that {@link Wiring#rowOf} gives for what the table lacks. */
  private final BitSet replaced = new BitSet();

  private final Wiring wiring;
  private final Meter meter;
  private final FragmentReply.Builder reply = FragmentReply.newBuilder();
  private long replyBytes;

  TableWalk(FragmentRequest request, Route route, Tables.Patched source, Meter meter) {
    this.request = request;
    this.route = route;
    wiring = Invariants.present(source.links(), "the links of a whole table");
    this.meter = meter;
    base = source.table().rows;
    patch = source.patch();
    meter.memory().add(wiring.size() / Byte.SIZE);
    replaced.or(patch.hidden());
    replaced.set(base.size(), wiring.size());
  }

  FragmentReply answer(Fragment fragment) {
    int start = wiring.numberOf(request.getWalk().getStart());
    boolean takesBasins =
        !fragment.ending().showsOrder()
            && request.getWalk().getTargetsCount() == 0
            && Catchment.canFollow(route, wiring);
    ReachedRows rows = start < 0 ? null : takesBasins ? catchment(start) : flood(start, fragment);
    if (rows == null) {
      return FragmentService.DECLINED;
    }
    for (boolean more = true; more; ) {
      more = harvest(fragment, rows);
    }
    return reply.build();
  }

  /** Null if the gateway has to walk. */
  private @Nullable ReachedRows catchment(int start) {
    BitSet reached = new Catchment(wiring, route, meter).of(start);
    return reached == null || meetsAny(doubtfulNodes(), start, reached::get)
        ? null
        : sorted(reached);
  }

  /** Null if the gateway has to walk. */
  private @Nullable ReachedRows flood(int start, Fragment fragment) {
    List<String> named = request.getWalk().getTargetsList();
    BitSet targets = named.isEmpty() ? null : setOf(named.stream());
    // A target without a number has no links, unless the transaction has given it some.
    boolean mayMissATarget =
        request.getEditedLinks() && targets != null && targets.cardinality() < named.size();
    BitSet doubtful = doubtfulNodes();
    IntPredicate mayEnter = test(route.entering());
    if (targets != null && wiring.followsBasins(route.types())) {
      BitSet mattering =
          setOf(Streams.concat(IntStream.of(start), targets.stream(), doubtful.stream()));
      mayEnter = both(new DeadEnds(wiring, route.types(), mattering, meter).negate(), mayEnter);
    }
    Flood flood = new Flood(wiring, route, test(route.leaving()), mayEnter, meter);
    if (mayMissATarget || !flood.run(start, targets) || meetsAny(doubtful, start, flood::hasMet)) {
      return null;
    }
    IntPredicate wanted = both(targets == null ? null : targets::get, linkTests());
    if (!route.needsPaths()) {
      boolean isLarge = targets == null && flood.places() > base.size() / Long.SIZE;
      return isLarge && !fragment.ending().showsOrder()
          ? sorted(flood.results())
          : rowsAt(placesOf(wanted, flood), flood);
    }
    int[] ends = placesOf(both(wanted, test(fragment)), flood);
    if (flood.closedACycle() && Ints.contains(ends, flood.places() - 1)) {
      return null;
    }
    reply.setSteps(stepsTo(ends, flood));
    count(reply.getSteps().getSerializedSize());
    return rowsAt(ends, flood);
  }

  private ReachedRows rowsAt(int[] places, Flood flood) {
    return ReachedRows.inOrder(places.length, i -> locate(wiring.rowOf(flood.numberAt(places[i]))));
  }

  private ReachedRows sorted(BitSet numbers) {
    meter.memory().add(4L * wiring.size() / Byte.SIZE);
    IntPredicate wanted = linkTests();
    return ReachedRows.sorted(
        wanted == null ? numbers : setOf(numbers.stream().filter(wanted)),
        wiring,
        replaced,
        this::locate);
  }

  private int[] placesOf(@Nullable IntPredicate wanted, Flood flood) {
    meter.memory().add(2L * Integer.BYTES * flood.places());
    IntArrayList places = new IntArrayList();
    for (int place = flood.firstResult(); place < flood.places(); place++) {
      if (wanted == null || wanted.test(flood.numberAt(place))) {
        places.add(place);
      }
    }
    return places.toIntArray();
  }

  /** Null if the route has none. */
  private @Nullable IntPredicate linkTests() {
    IntPredicate all = null;
    for (Route.LinkTest test : route.atTheEnd()) {
      IntPredicate has = wiring.hasLink(test.direction(), test.types());
      all = both(all, test.wanted() ? has : has.negate());
    }
    return all;
  }

  private static @Nullable IntPredicate both(
      @Nullable IntPredicate one, @Nullable IntPredicate other) {
    return one == null ? other : other == null ? one : one.and(other);
  }

  /** Those that the transaction must rescue, or whose links it may have edited. */
  private BitSet doubtfulNodes() {
    Stream<String> flagged =
        Stream.of(base, patch.rows())
            .filter(_ -> request.getRescues())
            .flatMap(table -> table.flagged().mapToObj(row -> table.id(row).toStringUtf8()));
    BitSet doubtful = setOf(flagged);
    List<String> edited = request.getEditedLinks() ? request.getEditedList() : List.of();
    numbersOf(edited.stream()).forEach(doubtful::set);
    if (!route.atTheEnd().isEmpty()) {
      // These tests see links that the walk does not follow, and a deletion names only one end.
      numbersOf(edited.stream()).forEach(number -> wiring.forEachNeighbour(number, doubtful::set));
    }
    return doubtful;
  }

  private static boolean meetsAny(BitSet numbers, int start, IntPredicate isMet) {
    return numbers.get(start) || numbers.stream().anyMatch(isMet);
  }

  private IntStream numbersOf(Stream<String> ids) {
    return ids.mapToInt(wiring::numberOf).filter(number -> number >= 0);
  }

  private BitSet setOf(Stream<String> ids) {
    return setOf(numbersOf(ids));
  }

  private static BitSet setOf(IntStream numbers) {
    return numbers.collect(BitSet::new, BitSet::set, BitSet::or);
  }

  /** Tests a fragment's conditions on single entities. Null if it has none. */
  private @Nullable IntPredicate test(Fragment fragment) {
    if (fragment.conditions().isEmpty()) {
      return null;
    }
    RowFilter ofBase = new RowFilter(fragment, base, meter);
    RowFilter ofPatch = new RowFilter(fragment, patch.rows(), meter);
    return number -> {
      int row = locate(wiring.rowOf(number));
      return row >= 0 ? ofBase.passes(row) : ofPatch.passes(~row);
    };
  }

  /** The same row if the view has it, and else the complement of the entity's row in the patch. */
  private int locate(int row) {
    if (!replaced.get(row)) {
      return row;
    }
    int inPatch =
        row < base.size() ? patch.replacements().get(row) : patch.rows().rowOf(wiring.idOf(row));
    if (inPatch < 0) {
      throw new QueryError("a link leads to no entity");
    }
    return ~inPatch;
  }

  private PathSteps stepsTo(int[] ends, Flood flood) {
    BitSet passed = new BitSet();
    for (int end : ends) {
      for (int at = end; at > 0 && !passed.get(at); at = flood.placeBefore(at)) {
        passed.set(at);
      }
    }
    int[] places = passed.stream().toArray();
    int[] numbers = new int[places.length];
    PathSteps.Builder steps = PathSteps.newBuilder();
    Int2IntMap types = new Int2IntLinkedOpenHashMap();
    for (int i = 0, previous = 0; i < places.length; i++) {
      int at = places[i];
      // Breadth first, later nodes come from later places.
      while (places[previous] <= flood.placeBefore(at)) {
        previous++;
      }
      numbers[i] = flood.numberAt(at);
      types.putIfAbsent(flood.typeOfLinkTo(at), types.size());
      steps
          .addPrevious(previous)
          .addTypes(types.get(flood.typeOfLinkTo(at)))
          .addIncoming(flood.cameByIncomingLink(at));
    }
    types.keySet().forEach(code -> steps.addTypeNames(wiring.typeOf(code)));
    for (int first = 0; first < numbers.length; first += TableRun.BATCH_ROWS) {
      int last = Math.min(numbers.length, first + TableRun.BATCH_ROWS);
      List<String> ids = wiring.idsOf(Arrays.copyOfRange(numbers, first, last));
      meter.memory().add(meter.weigh(ids));
      steps.addAllEnds(ids);
    }
    return steps.build();
  }

  /** Adds one piece of findings, and says whether rows may be left. */
  private boolean harvest(Fragment fragment, ReachedRows rows) {
    boolean keepsOrder = fragment.ending().showsOrder();
    long before = meter.memory().bytes();
    TableRun run = new TableRun(fragment, meter);
    Side ofBase = new Side(run, base);
    Side ofPatch = new Side(run, patch.rows());
    long bytesMax = meter.memory().bytes() + request.getRoom();
    int count;
    do {
      count = rows.next(ofBase.batch);
      int shown = 0;
      int patched = 0;
      for (int i = 0; i < count; i++) {
        int row = ofBase.batch[i];
        if (row >= 0) {
          ofBase.batch[shown++] = row;
        } else if (keepsOrder) {
          ofBase.add(shown);
          shown = 0;
          ofPatch.batch[0] = ~row;
          ofPatch.add(1);
        } else {
          ofPatch.batch[patched++] = ~row;
        }
      }
      ofBase.add(shown);
      ofPatch.add(patched);
    } while (count > 0 && meter.memory().bytes() < bytesMax);
    ByteString findings = FragmentCodec.encode(run.finish(false), meter);
    meter.memory().shrinkTo(before);
    count(findings.size());
    reply.addFindings(findings);
    return count > 0;
  }

  private void count(int bytes) {
    meter.memory().add(bytes);
    replyBytes += bytes;
    if (replyBytes > ROOMS_MAX * request.getRoom()) {
      throw new QueryError("the walk has found too much for one reply");
    }
  }

  /** The way into a run for the table's rows, or for the patch's. */
  private final class Side {
    final int[] batch = new int[TableRun.BATCH_ROWS];
    private final TableRun run;
    private final EntityTable table;
    private final TableRun.Input input;
    private final BitSet edited = new BitSet();

    Side(TableRun run, EntityTable table) {
      this.run = run;
      this.table = table;
      input = run.new Input(table, new BitSet());
      table.rowsOf(request.getEditedList()).forEach(edited::set);
    }

    /** Takes so many rows of the batch, and leaves those after them as they are. */
    void add(int count) {
      int left = edited.isEmpty() ? count : setEditedAside(count);
      if (left > 0) {
        input.add(batch, left);
      }
    }

    private int setEditedAside(int count) {
      int left = 0;
      for (int i = 0; i < count; i++) {
        if (edited.get(batch[i])) {
          run.leaveUndecided(table.id(batch[i]).toStringUtf8());
        } else {
          batch[left++] = batch[i];
        }
      }
      return left;
    }
  }
}
