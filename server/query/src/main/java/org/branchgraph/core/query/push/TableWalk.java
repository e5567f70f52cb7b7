package org.branchgraph.core.query.push;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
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
  }

  FragmentReply answer(Fragment fragment) {
    WalkTerms terms = request.getWalk();
    int start = wiring.numberOf(terms.getStart());
    int target = terms.hasTarget() ? wiring.numberOf(terms.getTarget()) : -1;
    Flood flood = new Flood(wiring, route, test(route.leaving()), test(route.entering()), meter);
    if (start < 0
        || (terms.hasTarget() && target < 0)
        || !flood.run(start, target)
        || meetsDoubtfulNode(flood)) {
      return FragmentService.DECLINED;
    }
    IntPredicate wanted = terms.hasTarget() ? number -> number == target : null;
    for (Route.LinkTest test : route.atTheEnd()) {
      IntPredicate has = wiring.hasLink(test.direction(), test.types());
      wanted = both(wanted, test.wanted() ? has : has.negate());
    }
    if (route.needsPaths()) {
      wanted = both(wanted, test(fragment));
      reply.setSteps(counted(ValueCodec.encode(stepsTo(wanted, flood), meter)));
    }
    int[] rows = rowsAmong(wanted, flood);
    boolean keepsOrder = fragment.ending() instanceof Fragment.Each;
    if (!keepsOrder && rows.length > base.size() / Long.SIZE) {
      sortDistinct(rows);
    }
    for (int done = 0; done < rows.length; ) {
      done = harvest(fragment, keepsOrder, rows, done);
    }
    return reply.build();
  }

  private static @Nullable IntPredicate both(
      @Nullable IntPredicate one, @Nullable IntPredicate other) {
    return one == null ? other : other == null ? one : one.and(other);
  }

  /** Those of the table. An entity that it lacks stands as its number, which is beyond all rows. */
  private int[] rowsAmong(@Nullable IntPredicate wanted, Flood flood) {
    meter.memory().add(2L * Integer.BYTES * flood.places());
    int[] rows = new int[flood.places() - flood.firstResult()];
    int count = 0;
    for (int place = flood.firstResult(); place < flood.places(); place++) {
      if (wanted == null || wanted.test(flood.numberAt(place))) {
        rows[count++] = wiring.rowOf(flood.numberAt(place));
      }
    }
    return count == rows.length ? rows : Arrays.copyOf(rows, count);
  }

  /** Columns are read several times faster from front to back. */
  private static void sortDistinct(int[] rows) {
    long[] words = new long[Ints.max(rows) / Long.SIZE + 1];
    for (int row : rows) {
      words[row / Long.SIZE] |= 1L << row;
    }
    for (int word = 0, count = 0; word < words.length; word++) {
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        rows[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
  }

  /** One that the transaction must rescue, or whose links it may have edited. */
  private boolean meetsDoubtfulNode(Flood flood) {
    Stream<String> flagged =
        Stream.of(base, patch.rows())
            .filter(_ -> request.getRescues())
            .flatMap(table -> table.flagged().mapToObj(row -> table.id(row).toStringUtf8()));
    BitSet doubtful = new BitSet();
    numbersOf(flagged).forEach(doubtful::set);
    List<String> edited = request.getEditedLinks() ? request.getEditedList() : List.of();
    numbersOf(edited.stream()).forEach(doubtful::set);
    if (!route.atTheEnd().isEmpty()) {
      // These tests see links that the walk does not follow, and a deletion names only one end.
      numbersOf(edited.stream()).forEach(number -> wiring.forEachNeighbour(number, doubtful::set));
    }
    return !doubtful.isEmpty()
        && IntStream.range(0, flood.places()).map(flood::numberAt).anyMatch(doubtful::get);
  }

  private IntStream numbersOf(Stream<String> ids) {
    return ids.mapToInt(wiring::numberOf).filter(number -> number >= 0);
  }

  /** The same row if the view has it, and else the complement of the entity's row in the patch. */
  private int locate(int row) {
    return row < base.size() && !patch.hidden().get(row) ? row : ~rowInPatch(row);
  }

  private int rowInPatch(int replaced) {
    int row =
        replaced < base.size()
            ? patch.rows().rowOf(base.id(replaced), base.hash(replaced))
            : patch.rows().rowOf(wiring.idOf(replaced));
    if (row < 0) {
      throw new QueryError("a link leads to no entity");
    }
    return row;
  }

  /** Tests a fragment's conditions on single entities. Null if it has none. */
  private @Nullable IntPredicate test(Fragment fragment) {
    if (fragment.conditions().isEmpty()) {
      return null;
    }
    TableRun run = new TableRun(fragment, meter);
    TableRun.Input ofBase = run.new Input(base, new BitSet());
    TableRun.Input ofPatch = run.new Input(patch.rows(), new BitSet());
    int[] one = new int[1];
    return number -> {
      int row = locate(wiring.rowOf(number));
      one[0] = row < 0 ? ~row : row;
      boolean passes = (row < 0 ? ofPatch : ofBase).narrow(one, 1) == 1;
      if (run.hasUndecided()) {
        throw new QueryError("a condition reads a value that the table has left out");
      }
      return passes;
    };
  }

  /** See {@link Remote.Walked#steps}. */
  private List<List<?>> stepsTo(@Nullable IntPredicate wanted, Flood flood) {
    BitSet passed = new BitSet();
    for (int end = flood.firstResult(); end < flood.places(); end++) {
      if (wanted == null || wanted.test(flood.numberAt(end))) {
        for (int at = end; at > 0 && !passed.get(at); at = flood.placeBefore(at)) {
          passed.set(at);
        }
      }
    }
    List<List<?>> steps = new ArrayList<>();
    int[] places = IntStream.concat(IntStream.of(0), passed.stream()).toArray();
    for (int i = 1; i < places.length; i++) {
      int at = places[i];
      steps.add(
          List.of(
              (long) Arrays.binarySearch(places, flood.placeBefore(at)),
              wiring.idOf(flood.numberAt(at)).toStringUtf8(),
              flood.typeOfLinkTo(at),
              flood.cameByIncomingLink(at)));
      meter.memory().add(meter.weigh(steps.getLast()));
    }
    return steps;
  }

  /** Adds one piece of findings, and returns how many rows are done then. */
  private int harvest(Fragment fragment, boolean keepsOrder, int[] rows, int first) {
    long before = meter.memory().bytes();
    TableRun run = new TableRun(fragment, meter);
    Batch ofBase = new Batch(run, base);
    Batch ofPatch = new Batch(run, patch.rows());
    int done = first;
    do {
      for (int end = Math.min(rows.length, done + TableRun.BATCH_ROWS); done < end; done++) {
        int row = locate(rows[done]);
        if (keepsOrder) {
          (row < 0 ? ofBase : ofPatch).flush();
        }
        (row < 0 ? ofPatch : ofBase).add(row < 0 ? ~row : row);
      }
      ofBase.flush();
      ofPatch.flush();
    } while (done < rows.length && meter.memory().bytes() - before < request.getRoom());
    ByteString findings = FragmentCodec.encode(run.finish(false), meter);
    meter.memory().shrinkTo(before);
    reply.addFindings(counted(findings));
    return done;
  }

  private ByteString counted(ByteString part) {
    meter.memory().add(part.size());
    replyBytes += part.size();
    if (replyBytes > ROOMS_MAX * request.getRoom()) {
      throw new QueryError("the walk has found too much for one reply");
    }
    return part;
  }

  /** Rows of one table on their way into a run. */
  private final class Batch {
    private final TableRun run;
    private final EntityTable table;
    private final TableRun.Input input;
    private final BitSet edited = new BitSet();
    private final int[] rows = new int[TableRun.BATCH_ROWS];
    private int count;

    Batch(TableRun run, EntityTable table) {
      this.run = run;
      this.table = table;
      input = run.new Input(table, new BitSet());
      table.rowsOf(request.getEditedList()).forEach(edited::set);
    }

    void add(int row) {
      if (edited.get(row)) {
        leaveUndecided(row);
      } else {
        rows[count++] = row;
      }
    }

    private void leaveUndecided(int row) {
      run.leaveUndecided(table.id(row).toStringUtf8());
    }

    void flush() {
      if (count > 0) {
        input.add(rows, count);
        count = 0;
      }
    }
  }
}
