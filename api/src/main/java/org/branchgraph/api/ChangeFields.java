package org.branchgraph.api;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;

/** The two fields that every request for a change to the catalog has. See {@code changes.proto}. */
public final class ChangeFields {
  private static final String ID = "request_id";
  private static final String TICKET = "ticket";

  private ChangeFields() {}

  public static boolean areIn(Message request) {
    return field(request, TICKET) != null;
  }

  public static long id(Message request) {
    return (Long) request.getField(field(request, ID));
  }

  public static Ticket ticket(Message request) {
    return (Ticket) request.getField(field(request, TICKET));
  }

  @SuppressWarnings("unchecked") // A message's builder builds messages of its own type.
  public static <Q> Q with(Q request, long id, Ticket ticket) {
    Message message = (Message) request;
    return (Q)
        message.toBuilder()
            .setField(field(message, ID), id)
            .setField(field(message, TICKET), ticket)
            .build();
  }

  private static FieldDescriptor field(Message request, String name) {
    return request.getDescriptorForType().findFieldByName(name);
  }
}
