-- Part 4 of 5: whether grants protect the queries of a session.

-- fingerprint covers everything that decides what the text of a statement means. problem is set if
-- grants that were obtained earlier would not protect the session's next query.
CREATE OR REPLACE FUNCTION pulse.get_session(is_auto_commit boolean,
  OUT source_id bigint, OUT server_id bigint, OUT cluster_id bigint, OUT is_detached boolean,
  OUT lease_ms bigint, OUT fingerprint bigint, OUT problem text)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  installation pulse.installation;
BEGIN
  SELECT * INTO STRICT installation FROM pulse.installation;
  source_id := installation.source_id;
  server_id := pulse.get_server_id();
  cluster_id := installation.cluster_id;
  is_detached := installation.is_detached;
  lease_ms := installation.lease_ms;
  fingerprint := hashtextextended(concat_ws(' ', source_id, server_id, cluster_id,
    installation.schema_version, quote_ident(current_user), current_schemas(false),
    current_setting('row_security'), current_setting('transform_null_equals')), 0);
  -- Taking a new lock makes the session drop catalog entries that DDL has outdated. A transaction
  -- that holds all its locks already would not. This function releases its lock again.
  PERFORM pg_relation_is_updatable('pulse.commit_guard', false);

  IF pg_is_in_recovery() THEN
    problem := 'the server is a standby';
  ELSIF pg_current_xact_id_if_assigned() IS NOT NULL THEN
    problem := 'the transaction has uncommitted changes';
  ELSIF NOT is_auto_commit
      AND current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
    problem := 'the transaction takes its snapshot before the grants';
  ELSIF current_setting('standard_conforming_strings') = 'off' THEN
    problem := 'standard_conforming_strings is off';
  ELSIF pg_my_temp_schema() <> 0 AND EXISTS (SELECT FROM pg_depend
      WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema()) THEN
    problem := 'the session has temporary objects';
  ELSIF (SELECT count(*) < 3 FROM pg_event_trigger WHERE evtenabled = 'A'
           AND evtname IN ('pulse_ddl_start', 'pulse_ddl_end', 'pulse_ddl_drop')) THEN
    problem := 'DDL is not tracked; run "pulse postgres install" as a superuser';
  ELSIF NOT EXISTS (SELECT FROM pulse.tracked_tables) THEN
    problem := 'no table is tracked; run "pulse postgres track"';
  END IF;
END $$;

-- Part of the tracked query itself, because a pooler may send each statement to another server.
-- An INFO message reaches the client whatever client_min_messages says.
CREATE OR REPLACE FUNCTION pulse.verify_session(expected_fingerprint bigint, is_auto_commit boolean)
RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL RESTRICTED AS $$
DECLARE
  session record := pulse.get_session(is_auto_commit);
BEGIN
  IF session.problem IS NOT NULL OR session.fingerprint <> expected_fingerprint THEN
    RAISE INFO '%', coalesce(session.problem, 'the server, schema or session changed before the query ran')
      USING ERRCODE = '01PC1';
  END IF;
  RETURN true;
END $$;

-- Makes the server send the rewritten tree of each further statement of this transaction.
CREATE OR REPLACE FUNCTION pulse.begin_analysis() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- A commit is visible just before other sessions learn of its catalog changes. Its lock outlasts that.
  IF EXISTS (SELECT FROM pg_locks, pulse.installation WHERE transactionid = xid(schema_version)) THEN
    RETURN;
  END IF;
  PERFORM pg_relation_is_updatable('pulse.commit_guard', false);
  BEGIN
    PERFORM set_config('log_min_messages', 'fatal', true);
  EXCEPTION WHEN insufficient_privilege THEN
    NULL; -- The server's log gets the tree too.
  END;
  -- LIMIT 0 executes nothing, but would not prevent the compilation of an expensive plan.
  PERFORM set_config('jit', 'off', true);
  PERFORM set_config('client_min_messages', 'log', true), set_config('debug_pretty_print', 'off', true),
    set_config('debug_print_rewritten', 'on', true);
END $$;
