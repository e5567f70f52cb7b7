package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Get;
import org.branchgraph.api.ListLinks;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Scan;
import org.branchgraph.core.graph.Header;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Messages;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;

/** Answers a user's reads of entities and links from a transaction's records. */
final class GraphReader {
  static final int PAGE_RECORDS = 4096;

  private static final int ENTITY_RECORDS_MIN = 256;
  private static final int REPLY_BYTES = 2 << 20;

  /** Above the longest key, which has four names. */
  private static final int CURSOR_BYTES_MAX = 5 * Limits.NAME_BYTES_MAX;

  private final Transaction transaction;
  private final Rescues rescues;

  GraphReader(Gateway gateway, Transaction transaction) {
    this.transaction = transaction;
    rescues = new Rescues(gateway, transaction);
  }

  Answer get(Get get) {
    List<Page> pages = entityPages(get.getIdsList(), get.getLinks(), get.getContent());
    boolean complete = pages.size() == get.getIdsCount();
    for (Page page : pages) {
      complete &= !get.getLinks() || page.getResume().isEmpty() || !Messages.exists(page);
    }
    ByteString entities =
        Messages.entities(pages, get.getContent(), get.getLinks(), ByteString.EMPTY);
    return new Answer(Reply.ENTITIES_FIELD_NUMBER, entities, complete);
  }

  /** The records of as many of the first entities as fit in a reply, and of one at least. */
  private List<Page> entityPages(List<String> ids, boolean links, boolean content) {
    List<Span> spans = new ArrayList<>(Math.min(ids.size(), RecordSource.SPANS_PER_READ));
    for (String id : ids) {
      Limits.checkId(id);
      if (spans.size() < RecordSource.SPANS_PER_READ) {
        spans.add(Spans.entity(id, Part.HEADER, links ? Part.OUT : Part.CONDEMNED));
      }
    }
    if (spans.isEmpty()) {
      transaction.fixSnapshot();
      return List.of();
    }
    int limit = Math.max(ENTITY_RECORDS_MIN, PAGE_RECORDS / spans.size());
    RecordSource source = wanted -> transaction.read(wanted, limit, content);
    List<Page> pages = source.readLeading(spans, Part.OUT);
    while (!rescues.rescue(pages)) {
      pages = source.readLeading(spans, Part.OUT);
    }
    int fitting = 0;
    for (long bytes = 0; fitting < pages.size() && bytes < REPLY_BYTES; fitting++) {
      bytes += pages.get(fitting).getRecords().size();
    }
    return fitting == pages.size() ? pages : pages.subList(0, fitting);
  }

  Answer links(ListLinks list) {
    Limits.checkId(list.getId());
    Limits.checkName("link type", list.getType());
    Span all =
        Spans.links(list.getId(), list.getIncoming(), list.hasType() ? list.getType() : null);
    int limit = list.getLimit() <= 0 ? PAGE_RECORDS : Math.min(list.getLimit(), PAGE_RECORDS);
    Page page =
        linkPages(List.of(from(list.getCursor(), all)), list.getIncoming(), limit).getFirst();
    Page cut = Pages.cut(page, limit);
    ByteString links = Messages.links(cut, list.getIncoming() ? Part.IN : Part.OUT);
    return new Answer(Reply.LINKS_FIELD_NUMBER, links, cut.getResume().isEmpty());
  }

  /** A page of links for each span, without those from entities that the collector has taken. */
  List<Page> linkPages(List<Span> spans, boolean incoming, int limit) {
    List<Page> pages = transaction.read(spans, limit, false);
    while (transaction.holdsWhatItReads() && !rescueSources(pages, incoming)) {
      pages = transaction.read(spans, limit, false);
    }
    return pages;
  }

  private boolean rescueSources(List<Page> pages, boolean incoming) {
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
    return rescues.rescue(flags);
  }

  private static ByteString flagOfOwner(Page links, boolean incoming) {
    String owner = Keys.entity(PageCursor.of(links).key());
    return incoming ? Keys.sourcesCondemned(owner) : Keys.condemned(owner);
  }

  private List<Page> flags(List<ByteString> keys) {
    RecordSource source = transaction::readAtSnapshot;
    return source.readAll(keys.stream().map(Spans::of).toList(), Part.PARDON);
  }

  Answer scan(Scan scan) {
    Span span = from(scan.getCursor(), Spans.all());
    Page page = transaction.read(List.of(span), PAGE_RECORDS, false).getFirst();
    List<ByteString> headers =
        Pages.versions(page).stream()
            .filter(version -> Keys.part(version.getKey()) == Part.HEADER)
            .filter(header -> !scan.hasType() || typeOf(header).equals(scan.getType()))
            .map(Version::getKey)
            .toList();
    List<String> ids = headers.stream().map(Keys::entity).toList();
    List<Page> found = ids.isEmpty() ? List.of() : entityPages(ids, false, false);
    ByteString cursor =
        found.size() < ids.size() ? headers.get(found.size()) : nextHeader(page.getResume());
    List<Page> existing = found.stream().filter(Messages::exists).toList();
    ByteString entities = Messages.entities(existing, false, false, cursor);
    return new Answer(Reply.ENTITIES_FIELD_NUMBER, entities, cursor.isEmpty());
  }

  /** Leaps over the rest of an entity, which may be a hub. */
  private static ByteString nextHeader(ByteString resume) {
    return Keys.isRecord(resume) && Keys.part(resume) != Part.HEADER
        ? Spans.pastEntity(resume)
        : resume;
  }

  private static String typeOf(Version header) {
    return Protos.parse(Header.parser(), header.getValue()).getType();
  }

  private static Span from(ByteString cursor, Span all) {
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
