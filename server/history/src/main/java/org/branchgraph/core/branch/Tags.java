package org.branchgraph.core.branch;

import static org.branchgraph.core.runtime.Failure.Kind.ALREADY_EXISTS;
import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import com.google.common.primitives.Longs;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.branchgraph.api.FindStampRequest;
import org.branchgraph.api.Tag;
import org.branchgraph.api.TagList;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClientChange;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.PublishedStamps;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.catalog.Receipt;
import org.branchgraph.core.catalog.WallTimes;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Names for stamps. A tag is a pin, so its snapshot outlives retention. */
record Tags(
    Catalog catalog,
    Clock clock,
    Router router,
    Views views,
    Forks forks,
    BranchApi.ImportEnds imports) {
  private static final Logger LOG = LoggerFactory.getLogger(Tags.class);
  private static final Pattern STAMP = Pattern.compile("[0-9]+");
  private static final long LOG_MILLIS = 5000;

  Tag create(Caller caller, Tag request, Deadline deadline) {
    String name = request.getName();
    BranchNames.check("tag", name);
    if (STAMP.matcher(name).matches() || asTime(name) != null) {
      throw INVALID_ARGUMENT.because("'" + name + "' would be taken for a stamp or a time");
    }
    ClientChange change = ClientChange.of(caller.token(), request, catalog, clock, deadline);
    return reply(request, change.prepareAndMake(() -> prepare(caller, request, change)));
  }

  private ClientChange.Body prepare(Caller caller, Tag request, ClientChange change) {
    String name = request.getName();
    Branch branch = views.branch(request.getBranch(), change.deadline());
    caller.requireWriterOf(branch);
    Branch holder = Rebases.holderOf(catalog.view(), branch, request.getStamp());
    long stamp = forks.closedAt(holder, request.getStamp(), change.deadline()).stamp();
    Pin pin =
        Pins.tag(holder.getId(), stamp, caller.user()).toBuilder()
            .setOtherCommit(otherCommit(branch, stamp, change.deadline()))
            .build();
    return update -> {
      change.requireUnchanged(update, branch);
      Forks.requireKept(update, branch.getId(), holder.getId(), stamp);
      Branch present = BranchNames.require(update, BranchRef.of(branch).text());
      caller.requireWriterOf(present);
      if (find(update, present, name) != null) {
        throw ALREADY_EXISTS.because(
            "'%s' has a tag '%s' already; delete it first".formatted(branch.getName(), name));
      }
      Forks.requireBelowLoad(update, holder.getId(), stamp);
      Branch.Builder keeping = present.toBuilder();
      if (Rebases.keepHolder(keeping, holder.getId())) {
        update.put(keeping);
      }
      update.put(CatalogTable.PINS, key(pin.getBranch(), name), pin);
      return Receipt.newBuilder().setStamp(stamp);
    };
  }

  /** The tag will outlive the log, and a revert up to it must still spare the work of others. */
  private long otherCommit(Branch branch, long stamp, Deadline deadline) {
    return branch.getMirror()
        ? 0
        : imports.otherCommit(branch, stamp, deadline.halfWithin(LOG_MILLIS));
  }

  Tag delete(Caller caller, Tag request, Deadline deadline) {
    String name = request.getName();
    ClientChange change = ClientChange.of(caller.token(), request, catalog, clock, deadline);
    Receipt receipt =
        change.make(
            update -> {
              Branch branch =
                  change.requireUnchanged(update, BranchNames.require(update, request.getBranch()));
              Pin pin = require(update, branch, name);
              change.requireUnchanged(update, CatalogTable.PINS, key(pin.getBranch(), name));
              requireMayDelete(caller, branch, pin);
              releaseIfLast(update, branch, pin.getBranch());
              update.remove(CatalogTable.PINS, key(pin.getBranch(), name));
              Pins.letLinger(update, pin, clock.now());
              return Receipt.newBuilder().setStamp(pin.getStamp());
            });
    String branch = catalog.view().nameOf(request.getBranch());
    LOG.info("User '{}' deleted tag '{}' of branch '{}'", caller.user(), name, branch);
    return reply(request, receipt);
  }

  /** A branch that a rebase has replaced is kept only for its tags. */
  private static void releaseIfLast(Catalog.Update update, Branch branch, int holder) {
    if (holder != branch.getId() && Pins.named(update, holder).size() == 1) {
      List<Integer> others =
          branch.getTagHoldersList().stream().filter(id -> id != holder).toList();
      update.put(branch.toBuilder().clearTagHolders().addAllTagHolders(others));
    }
  }

  private static void requireMayDelete(Caller caller, Branch branch, Pin tag) {
    caller.requireWriterOf(branch);
    boolean nobodys = tag.getTagger().isEmpty() && branch.getOwner().isEmpty();
    if (!nobodys && !tag.getTagger().equals(caller.user())) {
      caller.requireOwnerOf(branch);
    }
  }

  private static Tag reply(Tag request, Receipt receipt) {
    return request.toBuilder().clearRequestId().clearTicket().setStamp(receipt.getStamp()).build();
  }

  TagList list(String branchName, Deadline deadline) {
    CatalogView current = catalog.refresh(deadline);
    Branch branch = BranchNames.require(current, branchName);
    SortedMap<String, Pin> byName = new TreeMap<>();
    Rebases.tagHolders(branch)
        .forEach(
            id ->
                Pins.tags(current, id)
                    .forEach((key, pin) -> byName.put(key.substring(key(id, "").length()), pin)));
    TagList.Builder tags = TagList.newBuilder();
    byName.forEach(
        (name, pin) ->
            tags.addTagsBuilder()
                .setBranch(branch.getName())
                .setName(name)
                .setStamp(pin.getStamp()));
    return tags.build();
  }

  Tag find(FindStampRequest request, Deadline deadline) {
    Branch branch = views.branch(request.getBranch(), deadline);
    String when = request.getWhen();
    Tag.Builder found = Tag.newBuilder().setBranch(branch.getName());
    Instant time = asTime(when);
    if (time != null) {
      return found.setStamp(stampAt(branch, time, deadline)).build();
    } else if (!STAMP.matcher(when).matches()) {
      // In an old copy the tag may stand for a stamp that it has since left.
      CatalogView current = catalog.refresh(deadline);
      Pin pin = require(current, BranchNames.require(current, request.getBranch()), when);
      return found.setName(when).setStamp(pin.getStamp()).build();
    }
    Long stamp = Longs.tryParse(when);
    if (stamp == null || stamp == 0) {
      throw INVALID_ARGUMENT.because(when + " is no stamp: stamps are positive 64-bit numbers");
    }
    return found.setStamp(stamp).build();
  }

  /** A mirror has only its published stamps, so it gives the last one before the time. */
  private long stampAt(Branch branch, Instant time, Deadline deadline) {
    WallTimes times = new WallTimes(catalog.view());
    if (time.isAfter(Instant.ofEpochMilli(times.toUnixMillis(clock.now())).plusSeconds(1))) {
      throw INVALID_ARGUMENT.because(time + " lies in the future");
    } else if (time.isAfter(Instant.ofEpochMilli(Stamps.toUnixMillis(Stamps.SECOND)))) {
      long stamp = Stamps.fromUnixMicros(ChronoUnit.MICROS.between(Instant.EPOCH, time));
      long found =
          branch.getMirror()
              ? PublishedStamps.lastUpTo(catalog.view(), branch, stamp)
              : times.stampAt(time);
      if (found > 0) {
        return branch.getMirror()
            ? found
            : new Moments(router)
                .stampAt(Rebases.holderOf(catalog.view(), branch, found), found, deadline);
      }
    }
    throw EXPIRED.because(
        "'"
            + branch.getName()
            + "' keeps nothing from as early as "
            + time
            + "; use a later time, or a tag");
  }

  private static @Nullable Instant asTime(String text) {
    try {
      return OffsetDateTime.parse(text).toInstant();
    } catch (DateTimeParseException noTime) {
      return null;
    }
  }

  private static Pin require(CatalogView view, Branch branch, String name) {
    Pin pin = find(view, branch, name);
    if (pin == null) {
      throw NOT_FOUND.because(
          "'%s' has no tag '%s'; give a tag, a stamp, or a time such as 2030-06-01T12:00:00Z"
              .formatted(branch.getName(), name));
    }
    return pin;
  }

  private static @Nullable Pin find(CatalogView view, Branch branch, String name) {
    return Rebases.tagHolders(branch)
        .map(id -> view.get(CatalogTable.PINS, key(id, name)))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private static String key(int branch, String name) {
    return branch + Pins.TAG + name;
  }
}
