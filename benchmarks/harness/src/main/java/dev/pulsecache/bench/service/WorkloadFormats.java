package dev.pulsecache.bench.service;

import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.expression.ListValue;

/** The formats of all messages under one {@link WorkloadCodec}. */
interface WorkloadFormats {
  /** The codec of an entry endpoint also decodes the parameters of its HTTP requests. */
  MessageFormat<ListValue, ?> createRequestFormat(EndpointSpec spec, boolean isEntry);

  /** The codec of an entry endpoint writes what {@link JsonResultCodec#decodeBody} reads. */
  MessageFormat<CallResult, ?> createResponseFormat(EndpointSpec spec, boolean isEntry);

  MessageFormat<StoredRow, ?> createRowFormat(TableSpec spec);

  MessageFormat<PutFunction.Argument, ?> createPutArgumentFormat();

  MessageFormat<PutFunction.Change, ?> createPutChangeFormat();
}
