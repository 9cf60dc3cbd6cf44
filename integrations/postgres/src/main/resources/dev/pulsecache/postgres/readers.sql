-- Whether grants protect the queries of a session.

-- In version 2, get_session had fewer results.
DO $$
BEGIN
  IF to_regproc('pulse.verify_session') IS NOT NULL THEN
    DROP FUNCTION pulse.get_session, pulse.verify_session;
  END IF;
END $$;

-- Changes with the server, the attachment, the schema, the roles and the settings.
CREATE OR REPLACE FUNCTION pulse.hash_session(installation pulse.installation) RETURNS bigint
LANGUAGE sql STABLE
RETURN hash_array_extended(pulse.list_settings(), hash_array_extended(current_schemas(false),
  hashfloat8extended(date_part('epoch', pg_postmaster_start_time()),
    hashtextextended(installation.schema_version::text, coalesce(installation.cluster_id, 0) # pulse.hash_roles(current_user)))));

CREATE OR REPLACE FUNCTION pulse.has_temporary_objects() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_depend
    WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema());
END $$;

-- Returns why grants that were obtained earlier would not protect the session's query, or NULL.
-- If it were less volatile than pg_is_in_recovery, it would be planned at each use, not inlined.
CREATE OR REPLACE FUNCTION pulse.find_session_problem(is_auto_commit boolean) RETURNS text
LANGUAGE sql VOLATILE
RETURN CASE
  WHEN pg_is_in_recovery() THEN 'the server is a standby'
  WHEN pg_current_xact_id_if_assigned() IS NOT NULL THEN 'the transaction has uncommitted changes'
  WHEN NOT is_auto_commit AND current_setting('transaction_isolation') IN ('repeatable read', 'serializable')
    THEN 'the transaction takes its snapshot before the grants'
  WHEN pg_my_temp_schema() <> 0 AND pulse.has_temporary_objects() THEN 'the session has temporary objects'
  END;

-- fingerprint covers everything that decides what the text of a statement means.
CREATE OR REPLACE FUNCTION pulse.get_session(is_auto_commit boolean,
  OUT source_id bigint, OUT server_id bigint, OUT cluster_id bigint, OUT schema_version xid8,
  OUT is_detached boolean, OUT lease_ms bigint, OUT fingerprint bigint, OUT session_hash bigint,
  OUT problem text)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  installation pulse.installation;
BEGIN
  -- Taking a new lock makes the session drop catalog entries that DDL has outdated. A transaction
  -- that holds all its locks already would not. This function releases its lock again.
  PERFORM pg_relation_is_updatable('pulse.commit_guard', false);
  SELECT * INTO STRICT installation FROM pulse.installation;
  source_id := installation.source_id;
  server_id := pulse.get_server_id();
  cluster_id := installation.cluster_id;
  schema_version := installation.schema_version;
  is_detached := installation.is_detached;
  lease_ms := installation.lease_ms;
  fingerprint := hashtextextended(concat_ws(' ', source_id, server_id, cluster_id,
    schema_version, quote_ident(current_user), current_schemas(false),
    current_setting('row_security'), current_setting('transform_null_equals')), 0);
  session_hash := pulse.hash_session(installation);
  problem := coalesce(pulse.find_session_problem(is_auto_commit), CASE
    WHEN current_setting('standard_conforming_strings') = 'off' THEN 'standard_conforming_strings is off'
    WHEN (SELECT count(*) < 3 FROM pg_event_trigger WHERE evtenabled = 'A'
            AND evtname IN ('pulse_ddl_start', 'pulse_ddl_end', 'pulse_ddl_drop'))
      THEN 'DDL is not tracked; run "pulse postgres install" as a superuser'
    WHEN pulse.are_event_triggers_off()
      THEN 'DDL may be untracked, because event_triggers is off for this session, a role, the database or the server'
    WHEN NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'pulse.commit_guard'::regclass AND tgenabled = 'A')
      THEN 'the commit check is disabled; run "pulse postgres install" as a superuser'
    WHEN NOT EXISTS (SELECT FROM pulse.tracked_tables) THEN 'no table is tracked; run "pulse postgres track"'
    END);
END $$;

-- The OFFSET of a tracked query, which is always 0. It is part of the query, because a pooler may
-- send each statement to another server. An INFO message ignores client_min_messages.
CREATE OR REPLACE FUNCTION pulse.check_session(
  expected_hash bigint, is_auto_commit boolean, installation pulse.installation)
RETURNS bigint LANGUAGE plpgsql STABLE PARALLEL RESTRICTED AS $$
BEGIN
  IF pulse.find_session_problem(is_auto_commit) IS NOT NULL
      OR pulse.hash_session(installation) IS DISTINCT FROM expected_hash THEN
    RAISE INFO '%', coalesce(pulse.find_session_problem(is_auto_commit),
        'the server, schema or session changed before the query ran')
      USING ERRCODE = '01PC1';
  END IF;
  RETURN 0;
END $$;

-- Makes the server send the rewritten tree of each further statement of this transaction.
CREATE OR REPLACE FUNCTION pulse.begin_analysis() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  migration text := pulse.find_open_migration();
BEGIN
  IF migration IS NOT NULL THEN
    RAISE INFO '%', migration USING ERRCODE = '01PC1';
    RETURN;
  END IF;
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
  -- Services that were released with version 6 take the first tree that they get.
  PERFORM set_config('debug_print_parse', 'off', true);
  PERFORM set_config('client_min_messages', 'log', true), set_config('debug_pretty_print', 'off', true),
    set_config('debug_print_rewritten', 'on', true);
END $$;
