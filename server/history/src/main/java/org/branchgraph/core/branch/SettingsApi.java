package org.branchgraph.core.branch;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.function.Consumer;
import org.branchgraph.api.Accepted;
import org.branchgraph.api.SetQuotaRequest;
import org.branchgraph.api.SetRetentionRequest;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.core.access.TokenApi;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.ClientChange;
import org.branchgraph.core.catalog.Receipt;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.cluster.Policy;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.usage.Quotas;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The calls that change quotas and retention. */
public record SettingsApi(Catalog catalog, Clock clock, Router router) {
  private static final Logger LOG = LoggerFactory.getLogger(SettingsApi.class);

  public void register(Api api) {
    api.serve(SettingsGrpc.getSetQuotaMethod(), Caller.Role.ADMIN, this::setQuota);
    api.serve(
        SettingsGrpc.getListQuotasMethod(),
        Caller.Role.ADMIN,
        (caller, request, deadline) -> new OwnerUsage(catalog, router).list(deadline));
    api.serve(SettingsGrpc.getSetRetentionMethod(), Caller.Role.ADMIN, this::setRetention);
  }

  private Accepted setQuota(Caller caller, SetQuotaRequest request, Deadline deadline) {
    if (!request.hasBranches() && !request.hasBytes()) {
      throw INVALID_ARGUMENT.because("give a limit on branches, on bytes or on both");
    } else if (!request.getUser().isEmpty()) {
      TokenApi.checkUser(request.getUser());
    }
    ClientChange change = ClientChange.of(caller.token(), request, catalog, clock, deadline);
    make(change, update -> Quotas.set(change, update, request));
    LOG.info("User '{}' changed the quota of '{}'", caller.user(), request.getUser());
    return Accepted.getDefaultInstance();
  }

  private Accepted setRetention(Caller caller, SetRetentionRequest request, Deadline deadline) {
    boolean ofCluster = request.getBranch().isEmpty();
    if (ofCluster || request.getMillis() != 0) {
      Policy.checkRetention(request.getMillis());
    }
    long length = request.getMillis() * Stamps.MILLISECOND;
    ClientChange change = ClientChange.of(caller.token(), request, catalog, clock, deadline);
    make(
        change,
        update -> {
          if (ofCluster) {
            change.requireUnchanged(update, CatalogScalar.RETENTION);
            Retention.setForCluster(update, length);
          } else {
            setOwn(
                update,
                change.requireUnchanged(update, BranchNames.require(update, request.getBranch())),
                length);
          }
        });
    LOG.info(
        "User '{}' set the retention of {} to {} ms",
        caller.user(),
        ofCluster ? "the cluster" : "'" + catalog.view().nameOf(request.getBranch()) + "'",
        request.getMillis());
    return Accepted.getDefaultInstance();
  }

  private static void setOwn(Catalog.Update update, Branch branch, long length) {
    if (branch.getMirror()) {
      throw INVALID_ARGUMENT.because(
          "a mirror has the cluster's retention; tag the snapshots that are to stay longer");
    } else if (length != 0 && length < CatalogScalar.RETENTION.in(update)) {
      throw INVALID_ARGUMENT.because("a branch's retention cannot be shorter than the cluster's");
    }
    Retention.setOwn(update, branch.getId(), length);
    // Late copies are checked against the branch's row: that of its retention comes and goes.
    update.put(branch.toBuilder());
  }

  private static void make(ClientChange change, Consumer<Catalog.Update> body) {
    change.make(
        update -> {
          body.accept(update);
          return Receipt.newBuilder();
        });
  }
}
