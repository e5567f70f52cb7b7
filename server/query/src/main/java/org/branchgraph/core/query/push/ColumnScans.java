package org.branchgraph.core.query.push;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.CellBatch;
import org.branchgraph.api.Descent;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.api.PropScan;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.PropColumnsWriter;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.read.BatchReader;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/** Reads whole columns of branches, for the transactions of one lane. */
public final class ColumnScans {
  /** A scan passes over about so many inherited entities while one is read by its id. */
  private static final int ROWS_PER_READ = 8;

  /** Larger pages would be arrays that the heap gives whole regions, and collects at great cost. */
  private static final int PAGE_RECORDS = 4096;

  private static final int LAYERS_MAX = 32;

  /** About what an entity takes in a piece. */
  private static final int BYTES_PER_ROW = 48;

  /** A scan that is under way. */
  public interface Scan {
    boolean isDone();

    /** Reads a few pages. Null if they have not completed a batch. */
    @Nullable CellBatch step();
  }

  private final Sites sites;
  private final ViewScanner scanner;
  private final QueryWorkers workers;
  private final InheritedPieces pieces;
  private final Runnable onUse;

  ColumnScans(
      Sites sites, TableCache cache, ViewScanner scanner, QueryWorkers workers, Runnable onUse) {
    this.onUse = onUse;
    this.sites = sites;
    this.scanner = scanner;
    this.workers = workers;
    pieces = new InheritedPieces(cache, scanner, workers);
  }

  /** The transaction has no edits, and makes none. */
  public Scan open(PropScan scan, Transaction transaction, BatchReader reader) {
    if (scan.getOwn() && !startsAtForkPoint(transaction.branch())) {
      throw INVALID_ARGUMENT.because(
          ("'%s' was copied onto another snapshot than it was forked from, so it cannot tell its"
                  + " own values from inherited ones; scan it with both, or scan the original")
              .formatted(transaction.branch().getName()));
    } else if (scan.getOwn() && !Rebases.knowsOwnValues(transaction.branch())) {
      throw INVALID_ARGUMENT.because(
          ("'%s' was rebased by a release before 0.7.0, which did not keep the values that it had"
                  + " set to the inherited ones; scan it with both, or run it again in a new fork")
              .formatted(transaction.branch().getName()));
    }
    onUse.run();
    View view = transaction.wholeView();
    boolean isPlainBetter =
        !scan.getOwn()
            && (transaction.isAheadOfCut()
                || view.layers().size() > LAYERS_MAX
                || isRare(scan, transaction, reader));
    if (isPlainBetter) {
      return new ByEntities(scan, transaction, reader);
    }
    transaction.countAsRead(view);
    return new ByLayers(scan, transaction, view);
  }

  /**
   * Whether the branch's layer has just what the branch has written. A copy may instead lie on
   * another stamp of its parent, on an earlier copy of itself, or on nothing.
   */
  private static boolean startsAtForkPoint(Branch branch) {
    if (!branch.hasDescent()) {
      return true;
    }
    Descent descent = branch.getDescent();
    if (descent.getAncestorsCount() > 0) {
      return branch.getForkedAt()
          == descent.getAncestorsList().stream()
              .mapToLong(GlobalSnapshot::getStamp)
              .max()
              .orElse(0);
    }
    // A fork of a branch that was still empty lies on the layer below that, at an earlier stamp.
    long forkedAt = descent.getOwn(0).getAfter();
    return branch.getParent() == 0 ? forkedAt == 0 : branch.getForkedAt() <= forkedAt;
  }

  /** Whether a scan would find a common type among no more than about so many entities. */
  public boolean isDenseAndAtMost(
      long entities, PropScan scan, Transaction transaction, BatchReader reader) {
    View view = transaction.wholeView();
    if (transaction.isAheadOfCut()
        || view.inherited().isEmpty()
        || isRare(scan, transaction, reader)) {
      return false;
    }
    return entities == Long.MAX_VALUE
        || sizeOf(pieces.from(0, below(view), scan, transaction.deadline())) <= entities;
  }

  private boolean isRare(PropScan scan, Transaction transaction, BatchReader reader) {
    Branch branch = transaction.branch();
    // Forks mostly have their parent's types, and a wrong guess only costs time.
    int family = branch.getParent() == 0 ? branch.getId() : branch.getParent();
    return scan.hasType()
        && sites.isRare(family, scan.getType(), () -> reader.isRare(scan.getType()));
  }

  /** Of all that is inherited, in entities, given the first piece. */
  private static long sizeOf(InheritedPieces.Piece first) {
    return first.records().bytes() / BYTES_PER_ROW * Spans.HASHES / first.to();
  }

  private ViewName below(View view) {
    return ViewNames.of(new View(view.inherited()), sites.router.map());
  }

  /** Lays the branch's own layer over the pieces of what it inherits. */
  private final class ByLayers implements Scan {
    private final PropScan scan;
    private final Transaction transaction;
    private final View view;
    private final ViewName top;
    private final ViewName below;
    private final PropColumnsWriter writer;

    /** The key before which all records have been added. */
    private ByteString reached = Spans.all().getFrom();

    private PageCursor own = PageCursor.of(Pages.EMPTY);
    private PageCursor inherited = PageCursor.of(Pages.EMPTY);

    /** Where their pages end. Absent if the next must be read, and empty after the last. */
    private @Nullable ByteString ownEnd;

    private @Nullable ByteString inheritedEnd;
    private long nextPiece;

    /** Whether what it inherits is read entity by entity, for the few that it has set. */
    private boolean looksUp;

    private boolean done;

    ByLayers(PropScan scan, Transaction transaction, View view) {
      this.scan = scan;
      this.transaction = transaction;
      this.view = view;
      top = ViewNames.of(new View(List.of(view.top())), sites.router.map());
      below = below(view);
      writer = new PropColumnsWriter(scan);
      boolean isUnborn = view.top().isUnborn();
      ownEnd = isUnborn ? ByteString.EMPTY : null;
      inheritedEnd = below.getLayersCount() == 0 ? ByteString.EMPTY : null;
      done = isUnborn && scan.getOwn();
    }

    @Override
    public boolean isDone() {
      return done;
    }

    @Override
    public @Nullable CellBatch step() {
      Deadline deadline = transaction.deadline();
      ByteString ownLimit = ownEnd == null ? readOwn(deadline) : ownEnd;
      ByteString inheritedLimit = inheritedEnd == null ? readPiece(deadline) : inheritedEnd;
      ByteString end =
          ownLimit.isEmpty()
                  || (!inheritedLimit.isEmpty()
                      && Spans.ORDER.compare(inheritedLimit, ownLimit) < 0)
              ? inheritedLimit
              : ownLimit;
      transaction.requireStillKept();
      writer.drawMemory(deadline);
      boolean arrived =
          workers.compute(
              () -> writer.add(own, inherited, end) && (!end.isEmpty() || writer.endEntity()));
      ownEnd = arrived && !end.isEmpty() && end.equals(ownLimit) ? null : ownLimit;
      inheritedEnd =
          arrived && !end.isEmpty() && end.equals(inheritedLimit) ? null : inheritedLimit;
      if (!arrived) {
        return writer.takeBatch();
      }
      reached = end;
      done = end.isEmpty();

      return done ? writer.takeBatch() : null;
    }

    private ByteString readOwn(Deadline deadline) {
      Span rest = Spans.all().startingAt(reached);
      Page page = scanner.ownPage(top, rest, PAGE_RECORDS, deadline);
      own = PageCursor.of(page);
      ByteString end =
          ViewScanner.restAfter(rest, page, Part.PROP) instanceof Span next
              ? next.getFrom()
              : ByteString.EMPTY;
      if (scan.getOwn() && below.getLayersCount() > 0) {
        if (reached.equals(Spans.all().getFrom())) {
          long hashes = end.isEmpty() ? Spans.HASHES : 1 + Keys.hash(end);
          looksUp =
              page.getCount() * Spans.HASHES / hashes * ROWS_PER_READ
                  <= sizeOf(pieces.from(0, below, scan, deadline));
        }
        if (looksUp) {
          inherited = PageCursor.of(bodiesUnder(page, deadline));
          inheritedEnd = end;
        }
      }
      return end;
    }

    /** What is inherited of the page's entities, and of those that its two ends cut through. */
    private Page bodiesUnder(Page page, Deadline deadline) {
      Set<String> props = Set.copyOf(scan.getPropsList());
      Set<ByteString> headers = new LinkedHashSet<>();
      addHeaderIfCut(reached, headers);
      workers.run(
          () -> {
            for (PageCursor record = PageCursor.of(page); record.valid(); record.next()) {
              if (PropColumnsWriter.matters(scan, props, record)) {
                headers.add(Keys.header(Keys.entity(record.key())));
              }
            }
          });
      addHeaderIfCut(page.getResume(), headers);
      List<Span> bodies = headers.stream().map(header -> Spans.upTo(header, Part.PROP)).toList();
      return Pages.within(
          pieces.read(bodies, below, scan, deadline), Spans.all().startingAt(reached));
    }

    private static void addHeaderIfCut(ByteString key, Set<ByteString> headers) {
      if (Keys.isRecord(key) && Keys.part(key) == Part.PROP) {
        headers.add(Keys.header(Keys.entity(key)));
      }
    }

    private ByteString readPiece(Deadline deadline) {
      InheritedPieces.Piece piece = pieces.from(nextPiece, below, scan, deadline);
      inherited = PageCursor.of(piece.records());
      nextPiece = piece.to();
      return nextPiece == Spans.HASHES ? ByteString.EMPTY : Spans.hashes(0, nextPiece).getTo();
    }
  }

  /** Reads as a query's plain scan does, which leaps to a rare type and gets by in a cut. */
  private final class ByEntities implements Scan {
    private final Transaction transaction;
    private final BatchReader.Scan entities;
    private final PropColumnsWriter writer;
    private final Deque<PageCursor> read = new ArrayDeque<>();

    ByEntities(PropScan scan, Transaction transaction, BatchReader reader) {
      this.transaction = transaction;
      entities = reader.scan(scan.hasType() ? scan.getType() : null, Spans.all());
      writer = new PropColumnsWriter(scan);
    }

    @Override
    public boolean isDone() {
      return entities.isDone() && read.isEmpty();
    }

    @Override
    public @Nullable CellBatch step() {
      writer.drawMemory(transaction.deadline());
      if (read.isEmpty()) {
        entities.next().forEach(page -> read.add(PageCursor.of(page)));
      }
      workers.run(
          () -> {
            while (!read.isEmpty()
                && writer.add(read.element(), PageCursor.of(Pages.EMPTY), ByteString.EMPTY)
                && writer.endEntity()) {
              read.remove();
            }
          });
      return writer.isFull() || !read.isEmpty() || isDone() ? writer.takeBatch() : null;
    }
  }
}
