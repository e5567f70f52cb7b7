package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Frame;
import org.branchgraph.api.FramePage;
import org.branchgraph.api.Link;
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

/** Answers one request for a frame. Workers turn records into columns while it reads on. */
final class FrameReader {
  private static final int READ_BYTES = 4 << 20;

  /**
   * @param shown the records of the entities that the frame has, or whose links it has
   */
  private record Piece(Frame frame, List<Page> shown) {}

  private final Transaction transaction;
  private final Rescues rescues;
  private final ReadFrame query;
  private final Set<String> props;
  private final RecordSource source;

  FrameReader(Transaction transaction, Rescues rescues, ReadFrame query) {
    Limits.checkName("type", query.getType());
    query.getIdsList().forEach(Limits::checkId);
    if (query.getLinks() && query.getIdsCount() > 0) {
      throw INVALID_ARGUMENT.because("a frame of links takes no ids");
    }
    this.transaction = transaction;
    this.rescues = rescues;
    this.query = query;
    props = Set.copyOf(query.getPropsList());
    source = spans -> transaction.read(spans, 0, false);
  }

  FramePage read() {
    while (true) {
      FramePage.Builder answer = FramePage.newBuilder();
      List<Page> shown = new ArrayList<>();
      for (Piece piece : Promise.awaitAll(readPieces(answer))) {
        answer.addFrames(piece.frame());
        shown.addAll(piece.shown());
      }
      if (rescues.rescue(withFlags(shown))) {
        return answer.build();
      }
    }
  }

  /** Reads until it has enough, or has used a good part of its time, and notes how far it came. */
  private List<Promise<Piece>> readPieces(FramePage.Builder progress) {
    Deadline pause = transaction.deadline().within(transaction.deadline().millisLeft() / 8);
    progress.setCursor(query.getCursor()).setIdsLeft(query.getIdsCount());
    List<Promise<Piece>> pieces = new ArrayList<>();
    long bytes = 0;
    do {
      List<Page> pages = query.getIdsCount() > 0 ? readNamed(progress) : scan(progress);
      pieces.add(pause.lane().offload(() -> encode(pages)));
      bytes += pages.stream().mapToLong(page -> page.getRecords().size()).sum();
    } while (!isLast(progress.build()) && bytes < READ_BYTES && !pause.passed());
    return pieces;
  }

  static boolean isLast(FramePage page) {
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
    Page page =
        source.read(List.of(GraphReader.from(progress.getCursor(), Spans.all()))).getFirst();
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
    FrameWriter frame = new FrameWriter(name -> !query.getOnlyProps() || props.contains(name));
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
    Entity entity = Records.entity(records);
    if (entity == null || !isWanted(entity.getType())) {
      return false;
    }
    frame.add(entity);
    return true;
  }

  private boolean addLinks(Page records, FrameWriter frame) {
    boolean added = false;
    for (PageCursor record = PageCursor.of(records); record.valid(); record.next()) {
      Link link = record.part() == Part.OUT ? Records.link(record.version()) : null;
      if (link != null && isWanted(link.getType())) {
        frame.add(link);
        added = true;
      }
    }
    return added;
  }

  private boolean isWanted(String type) {
    return !query.hasType() || type.equals(query.getType());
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
