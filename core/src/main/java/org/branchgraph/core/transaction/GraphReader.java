package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Entities;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Found;
import org.branchgraph.api.Get;
import org.branchgraph.api.LinkPage;
import org.branchgraph.api.ListLinks;
import org.branchgraph.api.Scan;
import org.branchgraph.core.graph.Header;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;

/** Answers a user's reads of entities and links from a transaction's records. */
final class GraphReader {
  static final int PAGE_RECORDS = 4096;

  private static final int ENTITY_RECORDS_MIN = 256;
  private static final int REPLY_BYTES = 2 << 20;

  private final Transaction transaction;
  private final Rescues rescues;

  GraphReader(Gateway gateway, Transaction transaction) {
    this.transaction = transaction;
    rescues = new Rescues(gateway, transaction);
  }

  Entities get(Get get) {
    List<Span> spans = new ArrayList<>();
    for (String id : get.getIdsList()) {
      Limits.checkId(id);
      if (spans.size() < RecordSource.SPANS_PER_READ) {
        spans.add(Spans.entity(id, Part.HEADER, get.getLinks() ? Part.OUT : Part.CONDEMNED));
      }
    }
    Entities.Builder entities = Entities.newBuilder();
    if (spans.isEmpty()) {
      transaction.fixSnapshot();
      return entities.build();
    }
    int limit = Math.max(ENTITY_RECORDS_MIN, PAGE_RECORDS / spans.size());
    RecordSource source = wanted -> transaction.read(wanted, limit, get.getContent());
    List<Page> pages = source.readLeading(spans, Part.OUT);
    while (!rescues.rescue(pages)) {
      pages = source.readLeading(spans, Part.OUT);
    }
    long bytes = 0;
    for (int i = 0; i < pages.size() && bytes < REPLY_BYTES; i++) {
      Found found = found(get.getIds(i), pages.get(i), get);
      entities.addFound(found);
      bytes += pages.size() > 1 ? found.getSerializedSize() : 0;
    }
    return entities.build();
  }

  private Found found(String id, Page page, Get get) {
    Entity entity = Records.entity(id, Pages.versions(page));
    if (entity == null) {
      return Found.getDefaultInstance();
    }
    // The transaction's own writes bring their content along unasked.
    boolean unwanted = !get.getContent() && !entity.getContent().isEmpty();
    Found.Builder found =
        Found.newBuilder().setEntity(unwanted ? entity.toBuilder().clearContent().build() : entity);
    return (get.getLinks() ? found.setLinks(linkPage(page, Part.OUT)) : found).build();
  }

  LinkPage links(ListLinks list) {
    Limits.checkId(list.getId());
    Limits.checkName("link type", list.getType());
    Span all =
        Spans.links(list.getId(), list.getIncoming(), list.hasType() ? list.getType() : null);
    int limit = list.getLimit() <= 0 ? PAGE_RECORDS : Math.min(list.getLimit(), PAGE_RECORDS);
    Page page =
        linkPages(List.of(from(list.getCursor(), all)), list.getIncoming(), limit).getFirst();
    return linkPage(Pages.cut(page, limit), list.getIncoming() ? Part.IN : Part.OUT);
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

  Entities scan(Scan scan) {
    Span span = from(scan.getCursor(), Spans.all());
    Page page = transaction.read(List.of(span), PAGE_RECORDS, false).getFirst();
    List<ByteString> headers =
        Pages.versions(page).stream()
            .filter(version -> Keys.part(version.getKey()) == Part.HEADER)
            .filter(header -> !scan.hasType() || typeOf(header).equals(scan.getType()))
            .map(Version::getKey)
            .toList();
    Entities.Builder entities = Entities.newBuilder().setCursor(nextHeader(page.getResume()));
    if (!headers.isEmpty()) {
      Get get = Get.newBuilder().addAllIds(headers.stream().map(Keys::entity).toList()).build();
      List<Found> found = get(get).getFoundList();
      found.stream().filter(Found::hasEntity).forEach(entities::addFound);
      if (found.size() < headers.size()) {
        entities.setCursor(headers.get(found.size()));
      }
    }
    return entities.build();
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
    } else if (!Spans.contains(all, cursor)) {
      throw INVALID_ARGUMENT.because("the cursor belongs to another listing");
    }
    return Spans.between(cursor, all.getTo());
  }

  private static LinkPage linkPage(Page page, Part part) {
    LinkPage.Builder links = LinkPage.newBuilder().setCursor(page.getResume());
    for (Version version : Pages.versions(page)) {
      if (Keys.part(version.getKey()) == part) {
        links.addLinks(Records.link(version));
      }
    }
    return links.build();
  }
}
