package org.branchgraph.core.transaction.read;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Entities;
import org.branchgraph.api.Entity;
import org.branchgraph.api.FramePage;
import org.branchgraph.api.Get;
import org.branchgraph.api.LinksVersion;
import org.branchgraph.api.ListLinks;
import org.branchgraph.api.ReadFrame;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Scan;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Messages;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.transaction.plan.RecordSource;
import org.jspecify.annotations.Nullable;

/** Answers a user's reads of entities and links from a transaction's records. */
public final class GraphReader {
  static final int PAGE_RECORDS = 4096;

  private static final int REPLY_BYTES = 2 << 20;

  /** Encoding is mostly copying, which is so many times faster than work on objects. */
  private static final int ENCODING_SPEEDUP = 8;

  /** A client has no use for the version of a shorter entity. */
  private static final int KEPT_RECORDS_MIN = 64;

  /** Above the longest key, which has four names. */
  private static final int CURSOR_BYTES_MAX = 5 * Limits.NAME_BYTES_MAX;

  private final Transactions transactions;
  private final Transaction transaction;

  /** For the reply under way: where the props of oversized entities go on. */
  private Map<String, ByteString> propsCursors = Map.of();

  public GraphReader(Transactions transactions, Transaction transaction) {
    this.transactions = transactions;
    this.transaction = transaction;
  }

  public Answer get(Get get) {
    if (!get.getPropsCursor().isEmpty()) {
      return moreProps(get);
    } else if (get.getIdsCount() == 0) {
      transaction.fixSnapshotForAllShards();
    }
    HeldLinks held = HeldLinks.namedIn(get, transaction);
    BitSet changed = new BitSet(0);
    List<Page> pages =
        held == null
            ? entityPages(get.getIdsList(), get.getLinks(), get.getContent())
            : pagesOrChanges(get, held, changed);
    return answer(get, upToOversized(pages), changed);
  }

  /**
   * @param changed the indexes of the pages that have only the changes to their entities' links
   */
  Answer answer(Get get, List<Page> pages, BitSet changed) {
    boolean complete = pages.size() == get.getIdsCount();
    boolean worthKeeping = !changed.isEmpty();
    for (int i = 0; i < pages.size() && get.getLinks(); i++) {
      Page page = pages.get(i);
      complete &= page.isLast() || !Messages.exists(page);
      worthKeeping |= page.getCount() >= KEPT_RECORDS_MIN || !page.isLast();
    }
    ByteString entities =
        transaction
            .requestBudget()
            .compute(
                Pages.weight(pages) / ENCODING_SPEEDUP,
                () ->
                    Messages.entities(
                        pages, get.getContent(), get.getLinks(), changed::get, ByteString.EMPTY));
    return new Answer(
        Reply.ENTITIES_FIELD_NUMBER,
        entities,
        complete,
        worthKeeping ? version() : null,
        takePropsCursor(pages));
  }

  private Answer moreProps(Get get) {
    String id = get.getIdsCount() == 1 ? get.getIds(0) : "";
    Limits.checkId(id);
    Span rest = from(get.getPropsCursor(), Spans.entity(id, Part.PROP, Part.PROP));
    Page page = transaction.read(List.of(rest), 0, false).getFirst();
    Entities.Builder answer = Entities.newBuilder();
    Entity.Builder entity = answer.addFoundBuilder().getEntityBuilder().setId(id);
    for (Version record : Pages.versions(page)) {
      if (Keys.isKept(record.getKey())) {
        entity.setKept(true);
      } else {
        entity.addProps(Records.prop(record));
      }
    }
    return new Answer(
        Reply.ENTITIES_FIELD_NUMBER, answer.build().toByteString(), true, null, page.getResume());
  }

  /** A reply has room for one cursor into props, that of its last entity. */
  private List<Page> upToOversized(List<Page> pages) {
    for (int i = 0; i < pages.size() && !propsCursors.isEmpty(); i++) {
      if (!propsCursor(pages.get(i)).isEmpty()) {
        return pages.subList(0, i + 1);
      }
    }
    return pages;
  }

  private ByteString takePropsCursor(List<Page> pages) {
    ByteString cursor =
        propsCursors.isEmpty() || pages.isEmpty() ? ByteString.EMPTY : propsCursor(pages.getLast());
    propsCursors = Map.of();
    return cursor;
  }

  private ByteString propsCursor(Page entity) {
    return Messages.exists(entity)
        ? propsCursors.getOrDefault(Keys.entity(PageCursor.of(entity).key()), ByteString.EMPTY)
        : ByteString.EMPTY;
  }

  private RecordSource entitySource(int limit, boolean content) {
    return new RecordSource() {
      @Override
      public List<Page> read(List<Span> spans) {
        return transaction.read(spans, limit, content);
      }

      @Override
      public void hold(long bytes) {
        transaction.requestBudget().hold(bytes);
      }

      /** Its first page, and what follows its props. */
      @Override
      public Page oversized(Span span, List<Page> pages) {
        String id = Keys.entity(span.getFrom());
        Span rest = Spans.between(Keys.content(id), span.getTo());
        ByteString resume = pages.getFirst().getResume();
        propsCursors = propsCursors.isEmpty() ? new HashMap<>() : propsCursors;
        propsCursors.put(id, resume);
        return Pages.join(
            pages.getFirst(), complete(rest, read(List.of(rest)).getFirst(), Part.OUT));
      }
    };
  }

  private @Nullable LinksVersion version() {
    HeldLinks held = HeldLinks.of(transaction);
    return held == null ? null : held.version();
  }

  /** The records of as many of the first entities as fit in a reply, and of one at least. */
  private List<Page> entityPages(List<String> ids, boolean links, boolean content) {
    if (ids.isEmpty()) {
      transaction.fixSnapshot();
      return List.of();
    }
    GetSpans spans = GetSpans.of(ids, links);
    RecordSource source = entitySource(spans.limit(), content);
    return fitting(rescued(source.readLeading(spans.entities(), Part.OUT)));
  }

  /** As many of the first pages as fit in a reply, and one at least. */
  static List<Page> fitting(List<Page> pages) {
    int fitting = 0;
    for (long bytes = 0; fitting < pages.size() && bytes < REPLY_BYTES; fitting++) {
      bytes += pages.get(fitting).bytes();
    }
    return fitting == pages.size() ? pages : pages.subList(0, fitting);
  }

  /** As {@link #entityPages}, but where it can with only the changes to links; it marks those. */
  private List<Page> pagesOrChanges(Get get, HeldLinks held, BitSet changed) {
    GetSpans wanted = GetSpans.of(get, held);
    BitSet known = wanted.known();
    List<Span> spans = wanted.entities();
    List<Span> recent = wanted.recent();
    List<Page> first = held.read(spans, recent, wanted.limit(), get.getContent());
    RecordSource source = entitySource(wanted.limit(), get.getContent());
    List<Page> leading = source.extend(spans, first.subList(0, spans.size()), Part.OUT);

    List<Page> pages = new ArrayList<>(leading.size());
    int next = 0;
    long bytes = 0;
    for (Page page : rescued(leading)) {
      int index = pages.size();
      if (known.get(index) && Messages.exists(page)) {
        Page changes =
            held.changes(recent.get(next), first.get(spans.size() + next), get.getHeld(index));
        changed.set(index, changes != null);
        page =
            changes != null
                ? Pages.join(page, changes)
                : entityPages(List.of(get.getIds(index)), true, get.getContent()).getFirst();
      }
      next += known.get(index) ? 1 : 0;
      pages.add(page);
      bytes += page.bytes();
      if (bytes >= REPLY_BYTES) {
        break;
      }
    }
    return pages;
  }

  private List<Page> rescued(List<Page> pages) {
    transaction.readBarrier().rescue(pages);
    return pages;
  }

  public Answer links(ListLinks list) {
    Limits.checkId(list.getId());
    Limits.checkName("link type", list.getType());
    int limit = list.getLimit() <= 0 ? PAGE_RECORDS : Math.min(list.getLimit(), PAGE_RECORDS);
    Page page = linkPage(LinkSpans.left(list), list.getIncoming(), limit);
    Page cut = Pages.cut(page, limit);
    ByteString links = Messages.links(cut, list.getIncoming() ? Part.IN : Part.OUT);
    boolean continues =
        !list.getIncoming()
            && !list.hasType()
            && list.getAmongCount() == 0
            && !list.getCursor().isEmpty();
    return new Answer(
        Reply.LINKS_FIELD_NUMBER,
        links,
        cut.isLast(),
        continues ? version() : null,
        ByteString.EMPTY);
  }

  /** The first links in these ascending spans. */
  private Page linkPage(List<Span> spans, boolean incoming, int limit) {
    if (spans.size() == 1) {
      return linkPages(spans, incoming, limit).getFirst();
    }
    List<Span> leading = spans.subList(0, Math.min(spans.size(), limit));
    PageWriter links = new PageWriter();
    for (Page page : linkPages(leading, incoming, limit)) {
      links.addAll(page);
      if (!page.isLast()) {
        return links.build(page.getResume());
      }
    }
    return links.build(spans.size() > limit ? spans.get(limit).getFrom() : ByteString.EMPTY);
  }

  /** A page of links for each span. Their sources are rescued. */
  List<Page> linkPages(List<Span> spans, boolean incoming, int limit) {
    return withSourcesRescued(transaction.read(spans, limit, false), incoming);
  }

  Transaction transaction() {
    return transaction;
  }

  LinkSource linksFor(Traverse query, LinkSource.Progress progress) {
    return transactions.linkSources().open(transaction, query, progress);
  }

  /** Takes pages of links. */
  List<Page> withSourcesRescued(List<Page> pages, boolean incoming) {
    if (transaction.holdsWhatItReads()) {
      rescueSources(pages, incoming);
    }
    return pages;
  }

  private void rescueSources(List<Page> pages, boolean incoming) {
    List<Page> filled = pages.stream().filter(page -> page.getCount() > 0).toList();
    List<Page> flags = flags(filled.stream().map(page -> flagOfOwner(page, incoming)).toList());
    if (incoming) {
      List<ByteString> suspects = new ArrayList<>();
      for (int i = 0; i < filled.size(); i++) {
        if (flags.get(i).getCount() > 0) {
          for (Version link : Pages.versions(filled.get(i))) {
            suspects.add(Keys.condemned(Keys.link(link.getKey()).getSource()));
          }
        }
      }
      flags = flags(suspects);
    }
    transaction.readBarrier().rescue(flags);
  }

  private static ByteString flagOfOwner(Page links, boolean incoming) {
    String owner = Keys.entity(PageCursor.of(links).key());
    return incoming ? Keys.sourcesCondemned(owner) : Keys.condemned(owner);
  }

  private List<Page> flags(List<ByteString> keys) {
    RecordSource source = transaction::readAtSnapshot;
    return source.readAll(keys.stream().map(Spans::of).toList(), Part.PARDON);
  }

  public FramePage frame(ReadFrame query) {
    return new FrameReader(transaction, () -> transactions.inheritance(transaction), query).read();
  }

  public Answer scan(Scan scan) {
    Limits.checkName("type", scan.getType());
    Span span = from(scan.getCursor(), rangeOf(scan));
    String type = scan.hasType() ? scan.getType() : null;
    if (type != null && TypeSearch.isRare(transaction, span, type)) {
      span = TypeSearch.narrowed(span, type);
    }
    Page page = transaction.read(List.of(span), PAGE_RECORDS, false).getFirst();
    List<ByteString> headers = TypeSearch.headers(page, type);
    List<String> ids = headers.stream().map(Keys::entity).toList();
    List<Page> found = ids.isEmpty() ? List.of() : upToOversized(entityPages(ids, false, false));
    ByteString cursor =
        found.size() < ids.size() ? headers.get(found.size()) : nextHeader(page.getResume());
    List<Page> existing =
        found.stream().filter(each -> !TypeSearch.headers(each, type).isEmpty()).toList();
    ByteString entities = Messages.entities(existing, false, false, cursor);
    return new Answer(
        Reply.ENTITIES_FIELD_NUMBER, entities, cursor.isEmpty(), null, takePropsCursor(existing));
  }

  private static Span rangeOf(Scan scan) {
    long part = scan.getPart();
    long parts = scan.getParts() == 0 ? 1 : scan.getParts();
    if (part < 0 || part >= parts) {
      throw INVALID_ARGUMENT.because("a scan's part must be from 0 to below its number of parts");
    }
    return Spans.hashes(Spans.HASHES * part / parts, Spans.HASHES * (part + 1) / parts);
  }

  /** Leaps over the rest of an entity, which may be a hub. */
  static ByteString nextHeader(ByteString resume) {
    return Keys.isRecord(resume) && Keys.part(resume) != Part.HEADER
        ? Spans.pastEntity(resume)
        : resume;
  }

  static Span from(ByteString cursor, Span all) {
    if (cursor.isEmpty()) {
      return all;
    } else if (cursor.size() < Keys.HASH_BYTES
        || cursor.size() > CURSOR_BYTES_MAX
        || !Spans.contains(all, cursor)) {
      throw INVALID_ARGUMENT.because("the cursor belongs to another listing");
    }
    return Spans.between(cursor, all.getTo());
  }
}
