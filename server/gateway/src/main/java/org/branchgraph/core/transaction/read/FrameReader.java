package org.branchgraph.core.transaction.read;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.branchgraph.api.Frame;
import org.branchgraph.api.FramePage;
import org.branchgraph.api.Inheritance;
import org.branchgraph.api.ReadFrame;
import org.branchgraph.core.graph.FrameWriter;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Messages;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.transaction.ForkChanges;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.plan.RecordSource;
import org.branchgraph.core.view.BranchReader;
import org.jspecify.annotations.Nullable;

/** Answers one request for a frame. Workers turn records into columns while it reads on. */
public final class FrameReader {
  private static final int READ_BYTES = 4 << 20;

  /**
   * @param shown the records of the entities that the frame has, or whose links it has
   */
  private record Piece(Frame frame, List<Page> shown) {}

  /** A way to read some more of the frame. */
  private interface Step {
    /** Moves the cursor on. Null if the frame must be read whole instead. */
    @Nullable List<Page> read(FramePage.Builder progress);
  }

  private final Supplier<@Nullable Inheritance> inheritances;
  private final Transaction transaction;

  private final ReadFrame query;
  private final Set<String> props;
  private final RecordSource source;
  private final ScanAhead inherited;
  private final Deadline pause;

  FrameReader(
      Transaction transaction, Supplier<@Nullable Inheritance> inheritances, ReadFrame query) {

    Limits.checkName("type", query.getType());
    query.getIdsList().forEach(Limits::checkId);
    if (query.getLinks() && query.getIdsCount() > 0) {
      throw INVALID_ARGUMENT.because("a frame of links takes no ids");
    } else if (query.getPart() != ReadFrame.Part.WHOLE && query.getIdsCount() > 0) {
      throw INVALID_ARGUMENT.because("a part of a frame takes no ids");
    }
    this.inheritances = inheritances;
    this.transaction = transaction;

    this.query = query;
    props = Set.copyOf(query.getPropsList());
    pause = transaction.deadline().within(transaction.deadline().millisLeft() / 8);
    BranchReader layers = transaction.layers();
    inherited = new ScanAhead(layers, transaction.deadline());
    source =
        RecordSource.paidBy(
            transaction.requestBudget(),
            spans ->
                isInherited()
                    ? layers.inherited(spans, 0, false, transaction.deadline()).await()
                    : transaction.read(spans, 0, false));
  }

  FramePage read() {
    FramePage.Builder answer = FramePage.newBuilder();
    List<Promise<Piece>> pieces = readPieces(answer, chooseStep(answer));
    if (pieces == null) {
      ReadFrame whole = query.toBuilder().clearPart().clearCursor().build();
      return new FrameReader(transaction, inheritances, whole).read();
    }
    List<Page> shown = new ArrayList<>();
    for (Piece piece : Promise.awaitAll(pieces)) {
      answer.addFrames(piece.frame());
      shown.addAll(piece.shown());
    }
    // Flags lie in the branch's own layer, and changes to links have just passed all of that.
    boolean unflagged = isInherited() || (answer.hasInheritance() && query.getLinks());
    if (!unflagged) {
      transaction.readBarrier().rescue(withFlags(shown));
    }
    return answer.build();
  }

  private Step chooseStep(FramePage.Builder answer) {
    if (query.getIdsCount() > 0) {
      return this::readNamed;
    } else if (isInherited()) {
      return this::scan;
    }
    boolean wantsChanges = query.getPart() == ReadFrame.Part.CHANGES;
    boolean rare =
        query.hasType()
            && !query.getLinks()
            && (!wantsChanges || query.getCursor().isEmpty())
            && TypeSearch.isRare(transaction, rest(query.getCursor()), query.getType());
    if (rare) {
      return this::search;
    } else if (!wantsChanges) {
      return this::scan;
    }
    Inheritance inheritance = inheritances.get();
    if (inheritance == null) {
      return progress -> null;
    }
    answer.setInheritance(inheritance);
    return this::readChanges;
  }

  private boolean isInherited() {
    return query.getPart() == ReadFrame.Part.INHERITED;
  }

  /** Reads as long as it {@linkplain #mayReadOn may}, and notes how far it came. */
  private @Nullable List<Promise<Piece>> readPieces(FramePage.Builder progress, Step step) {
    progress.setCursor(query.getCursor()).setIdsLeft(query.getIdsCount());
    List<Promise<Piece>> pieces = new ArrayList<>();
    long bytes = 0;
    long pageBytes;
    do {
      int dropped = progress.getDroppedCount();
      List<Page> pages = step.read(progress);
      if (pages == null) {
        return null;
      }
      pageBytes = Pages.bytes(pages);
      bytes += pageBytes;
      if (progress.getDroppedCount() > dropped) {
        bytes += progress.getDropped(dropped).getSerializedSize();
      }
      transaction.requestBudget().cover(Pages.DECODED_GROWTH * bytes);
      pieces.add(pause.lane().offload(() -> encode(pages)));
    } while (!isLast(progress.build()) && !inherited.isSpent() && mayReadOn(bytes, pageBytes));
    return pieces;
  }

  /** Not once it has enough, has used a good part of its time, or finds memory short. */
  private boolean mayReadOn(long bytes, long nextBytes) {
    return bytes < READ_BYTES
        && !pause.passed()
        && pause.account().tryCoverSpare(Pages.DECODED_GROWTH * (bytes + nextBytes));
  }

  private static Span rest(ByteString cursor) {
    return GraphReader.from(cursor, Spans.all());
  }

  private List<Page> search(FramePage.Builder progress) {
    Span span = TypeSearch.narrowed(rest(progress.getCursor()), query.getType());
    Page page = source.read(List.of(span)).getFirst();
    progress.setCursor(GraphReader.nextHeader(page.getResume()));
    return readFound(TypeSearch.headers(page, query.getType()), progress);
  }

  private @Nullable List<Page> readChanges(FramePage.Builder progress) {
    Span span = rest(progress.getCursor()).inOwnLayer();
    Page own = source.read(List.of(span)).getFirst();
    ForkChanges changes =
        transaction
            .requestBudget()
            .compute(Pages.weight(List.of(own)), () -> ForkChanges.in(own, query, this::isShown))
            .orElse(null);
    if (changes == null) {
      return null;
    }
    ByteString resume = own.getResume();
    List<ByteString> entities = changes.entities();
    // An entity is read whole, so the rest of its records must not name it again.
    boolean cut = !entities.isEmpty() && Keys.sameEntity(entities.getLast(), resume);
    progress.setCursor(cut ? Spans.pastEntity(resume) : resume).addDropped(changes.dropped());
    return query.getLinks() ? List.of(changes.links()) : readFound(entities, progress);
  }

  /** The entities with these header keys. If it stops early, the cursor goes back to the rest. */
  private List<Page> readFound(List<ByteString> headers, FramePage.Builder progress) {
    List<Span> spans = headers.stream().map(header -> Spans.upTo(header, Part.CONDEMNED)).toList();
    List<Page> pages = new ArrayList<>();
    for (long bytes = 0;
        pages.size() < spans.size() && (pages.isEmpty() || mayReadOn(bytes, 0)); ) {
      List<Page> more = source.readLeading(spans.subList(pages.size(), spans.size()), Part.OUT);
      bytes += Pages.bytes(more);
      pages.addAll(more);
    }
    if (pages.size() < spans.size()) {
      progress.setCursor(headers.get(pages.size()));
    }
    return pages;
  }

  private boolean isShown(String prop) {
    return !query.getOnlyProps() || props.contains(prop);
  }

  public static boolean isLast(FramePage page) {
    return page.getCursor().isEmpty() && page.getIdsLeft() == 0;
  }

  private List<Page> readNamed(FramePage.Builder progress) {
    List<Span> spans =
        query
            .getIdsList()
            .subList(query.getIdsCount() - progress.getIdsLeft(), query.getIdsCount())
            .stream()
            .limit(RecordSource.SPANS_PER_READ)
            .map(FrameReader::body)
            .toList();
    List<Page> pages = GraphReader.fitting(source.readLeading(spans, Part.OUT));
    progress.clearCursor().setIdsLeft(progress.getIdsLeft() - pages.size());
    return pages;
  }

  /** In a frame of entities, one that the page cuts short is read again by itself. */
  private List<Page> scan(FramePage.Builder progress) {
    Span rest = rest(progress.getCursor());
    Page page = isInherited() ? inherited.read(rest) : source.read(List.of(rest)).getFirst();
    ByteString resume = page.getResume();
    boolean inOwned = Keys.isRecord(resume) && Keys.part(resume).compareTo(Part.OUT) <= 0;
    progress.setCursor(query.getLinks() && inOwned ? resume : GraphReader.nextHeader(resume));
    if (query.getLinks() || !inOwned || Keys.part(resume) == Part.HEADER) {
      return List.of(page);
    }
    Span cut = body(Keys.entity(resume));
    return List.of(
        Pages.within(page, Spans.between(ByteString.EMPTY, cut.getFrom())),
        source.readLeading(List.of(cut), Part.OUT).getFirst());
  }

  /** Runs on a worker. */
  private Piece encode(List<Page> pages) {
    FrameWriter frame = new FrameWriter(this::isShown);
    List<Page> shown = new ArrayList<>();
    for (Page page : pages) {
      for (Page records : Pages.byEntity(page)) {
        if (query.getLinks() ? addLinks(records, frame) : addEntity(records, frame)) {
          shown.add(records);
        }
      }
    }
    return new Piece(frame.build(), shown);
  }

  private boolean addEntity(Page records, FrameWriter frame) {
    boolean wanted =
        Messages.exists(records)
            && (!query.hasType()
                || Records.type(PageCursor.of(records).value()).equals(query.getType()));
    if (wanted) {
      frame.addEntity(records);
    }
    return wanted;
  }

  private boolean addLinks(Page records, FrameWriter frame) {
    ByteString type = query.getTypeBytes();
    boolean added = false;
    for (PageCursor record = PageCursor.of(records); record.valid(); record.next()) {
      if (record.part() == Part.OUT
          && (!query.hasType() || FrameWriter.linkType(record).equals(type))) {
        frame.addLink(record);
        added = true;
      }
    }
    return added;
  }

  /** The collector's flag lies before an entity's links, so it may have been on an earlier page. */
  private List<Page> withFlags(List<Page> shown) {
    List<Span> flags =
        shown.stream()
            .filter(records -> !Messages.exists(records))
            .map(links -> Spans.of(Keys.condemned(Keys.entity(PageCursor.of(links).key()))))
            .toList();
    RecordSource atSnapshot = transaction::readAtSnapshot;
    shown.addAll(atSnapshot.readAll(flags, Part.PARDON));
    return shown;
  }

  private static Span body(String id) {
    return Spans.entity(id, Part.HEADER, Part.CONDEMNED);
  }
}
