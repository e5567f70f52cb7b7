package org.branchgraph.core.sync.load;

import static org.branchgraph.core.runtime.Failure.Kind.DENIED;
import static org.branchgraph.core.runtime.Failure.Kind.QUOTA_EXCEEDED;

import org.branchgraph.api.LoadRefusal;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Revoked;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.usage.Quotas;
import org.jspecify.annotations.Nullable;

/** A load is a commit by all of its senders, so each must still be allowed to make it. */
final class LoadRights {
  private LoadRights() {}

  static LoadSender senderOf(Caller caller) {
    return LoadSender.newBuilder().setToken(caller.token()).setUser(caller.user()).build();
  }

  static boolean knows(LoadJobOrBuilder job, Caller caller) {
    return job.getSendersList().contains(senderOf(caller));
  }

  static LoadJob.Builder joinedBy(Caller caller, LoadJob.Builder job) {
    return knows(job, caller) ? job : job.addSenders(senderOf(caller));
  }

  /** Null if the load may commit. In an update, that holds until the update is made. */
  static LoadRefusal.@Nullable Builder refusal(CatalogView catalog, LoadJob job, Branch branch) {
    try {
      for (LoadSender sender : job.getSendersList()) {
        Revoked.guardAgainst(catalog, sender.getToken());
        // A token keeps its role, which was checked at the door.
        new Caller(sender.getUser(), Caller.Role.ADMIN, sender.getToken())
            .requireAdmittedBy(branch);
      }
      Quotas.requireRoom(catalog, branch.getOwner());
      return null;
    } catch (Failure failure) {
      if (failure.kind() == QUOTA_EXCEEDED) {
        return LoadJobs.because(failure.getMessage()).setInterrupted(true).setOverQuota(true);
      } else if (failure.kind() == DENIED) {
        return LoadJobs.because("a sender of its rows was shut out: " + failure.getMessage())
            .setInterrupted(true);
      }
      throw failure;
    }
  }
}
