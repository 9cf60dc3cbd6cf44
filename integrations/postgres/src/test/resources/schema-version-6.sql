-- Schema version 6, without its comments.
SELECT set_config('pulse.caller_path', current_setting('search_path'), true);
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL pulse.is_installing = on;
DO $$
DECLARE
  publication name := (SELECT min(pubname::text) FROM pg_publication WHERE puballtables);
BEGIN
  IF publication IS NOT NULL AND to_regnamespace('pulse') IS NULL
      AND current_setting('pulse.allow_publication', true) IS DISTINCT FROM 'on' THEN
    RAISE EXCEPTION 'publication % is FOR ALL TABLES, so a subscriber without the tables of the schema pulse would halt', publication
      USING ERRCODE = 'object_not_in_prerequisite_state',
        HINT = 'Publish a list of tables or schemas. If every consumer accepts new tables, add '
          '"options=-c%20pulse.allow_publication=on" to the JDBC URL of this command.';
  END IF;
END $$;
CREATE SCHEMA IF NOT EXISTS pulse;
DROP FUNCTION IF EXISTS pulse.record_ddl, pulse.get_read_keys, pulse.has_enabled_triggers CASCADE;
CREATE OR REPLACE FUNCTION pulse.generate_id() RETURNS bigint LANGUAGE sql
RETURN uuid_hash_extended(gen_random_uuid(), 0);
CREATE TABLE IF NOT EXISTS pulse.installation AS SELECT pulse.generate_id() AS source_id;
CREATE TABLE IF NOT EXISTS pulse.binding AS SELECT NULL::bigint AS cluster_id, true AS is_enforced;
CREATE TABLE IF NOT EXISTS pulse.tracked_tables (
  relation regclass PRIMARY KEY,
  table_key bigint NOT NULL DEFAULT pulse.generate_id(),
  column_names text[] NOT NULL
);
DO $$
BEGIN
  IF to_regprocedure('pulse.get_version()') IS NULL THEN
    ALTER TABLE pulse.installation
      ADD schema_version xid8 NOT NULL DEFAULT '0',
      ADD cluster_id bigint,
      ADD is_detached boolean NOT NULL DEFAULT false,
      ADD lease_ms bigint NOT NULL DEFAULT 0,
      REPLICA IDENTITY FULL;
    ALTER TABLE pulse.binding REPLICA IDENTITY FULL;
    ALTER TABLE pulse.tracked_tables ADD signature text;
  END IF;
END $$;
DO $$
BEGIN
  IF to_regclass('pulse.installation_single_row') IS NULL THEN
    DELETE FROM pulse.binding WHERE ctid <> (
      SELECT ctid FROM pulse.binding ORDER BY is_enforced DESC, cluster_id IS NULL, ctid LIMIT 1);
    DELETE FROM pulse.installation WHERE ctid <> (
      SELECT kept.ctid FROM pulse.installation AS kept, pulse.binding
      ORDER BY kept.cluster_id IS DISTINCT FROM binding.cluster_id, is_detached = is_enforced, lease_ms DESC, kept.ctid
      LIMIT 1);
    CREATE UNIQUE INDEX installation_single_row ON pulse.installation ((true));
    CREATE UNIQUE INDEX IF NOT EXISTS binding_single_row ON pulse.binding ((true));
  END IF;
END $$;
CREATE OR REPLACE FUNCTION pulse.require_durable_commit() RETURNS text LANGUAGE sql
RETURN CASE WHEN current_setting('synchronous_commit') = 'off' THEN set_config('synchronous_commit', 'on', true) END;
CREATE UNLOGGED TABLE IF NOT EXISTS pulse.commit_guard (guard_id text NOT NULL);
CREATE OR REPLACE FUNCTION pulse.get_version() RETURNS int LANGUAGE sql RETURN 6;
CREATE OR REPLACE FUNCTION pulse.bind_cluster(id bigint, instance_lease_ms bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pulse.require_durable_commit();
  UPDATE pulse.installation SET cluster_id = id WHERE cluster_id IS NULL AND NOT is_detached;
  IF FOUND THEN
    UPDATE pulse.binding SET cluster_id = id;
  END IF;
  UPDATE pulse.installation SET lease_ms = instance_lease_ms
    WHERE cluster_id = id AND lease_ms < instance_lease_ms;
END $$;
CREATE SEQUENCE IF NOT EXISTS pulse.generation START 2147483649;
CREATE SEQUENCE IF NOT EXISTS pulse.lease_holder MINVALUE -1;
CREATE SEQUENCE IF NOT EXISTS pulse.lease_start;
CREATE OR REPLACE FUNCTION pulse.get_generation() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT last_value FROM pulse.generation);
END $$;
CREATE OR REPLACE FUNCTION pulse.get_clock_ms() RETURNS bigint LANGUAGE sql
RETURN (extract(epoch FROM clock_timestamp()) * 1000)::bigint;
CREATE OR REPLACE FUNCTION pulse.get_lease(OUT lease_holder bigint, OUT lease_remaining_ms bigint)
LANGUAGE plpgsql AS $$
DECLARE
  duration_ms CONSTANT bigint := 5000;
BEGIN
  LOCK pulse.installation IN ACCESS SHARE MODE; -- DROP SCHEMA locks it first, and must not deadlock.
  lease_remaining_ms := duration_ms
    + least((SELECT last_value FROM pulse.lease_start) - pulse.get_clock_ms(), 0);
  lease_holder := (SELECT last_value FROM pulse.lease_holder);
END $$;
CREATE OR REPLACE FUNCTION pulse.renew_lease(incarnation bigint, expected bigint, new_generation bigint,
  OUT generation bigint, OUT delay_ms bigint)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  slack_ms CONSTANT bigint := 500; -- For the interval of the instances' check, and for clock drift.
BEGIN
  PERFORM pg_advisory_xact_lock(hashtextextended('pulse.generation', 0));
  PERFORM setval('pulse.lease_start', pulse.get_clock_ms()) FROM pulse.lease_start
    WHERE last_value > pulse.get_clock_ms();
  SELECT CASE WHEN lease_holder IN (incarnation, -1) OR incarnation = -1 THEN 0
      ELSE greatest(lease_remaining_ms + lease_ms + slack_ms, 0) END
    INTO STRICT delay_ms FROM pulse.get_lease(), pulse.installation;
  IF delay_ms = 0 AND pulse.get_generation() = expected AND new_generation > expected THEN
    PERFORM setval('pulse.lease_holder', incarnation);
    PERFORM setval('pulse.lease_start', pulse.get_clock_ms());
    PERFORM setval('pulse.generation', new_generation);
  END IF;
  generation := pulse.get_generation();
END $$;
CREATE OR REPLACE FUNCTION pulse.advance_generation(expected bigint, new_generation bigint) RETURNS bigint
LANGUAGE sql RETURN (pulse.renew_lease(-1, expected, new_generation)).generation;
CREATE OR REPLACE FUNCTION pulse.list_cacheable_relations() RETURNS TABLE (id oid, name name, row_version xid)
LANGUAGE sql STABLE AS $$
  SELECT oid, relname, xmin FROM pg_catalog.pg_class WHERE relpersistence = 'p' AND oid = ANY (ARRAY(
    SELECT tgrelid FROM pg_catalog.pg_trigger WHERE tgname = 'pulse_rows'
    UNION ALL SELECT ev_class FROM pg_catalog.pg_rewrite WHERE ev_class >= 16384))
$$;
CREATE OR REPLACE FUNCTION pulse.list_shadowing_relations() RETURNS TABLE (id oid, row_version xid)
LANGUAGE sql STABLE AS $$
  WITH cacheable AS (SELECT * FROM pulse.list_cacheable_relations())
  SELECT oid, xmin FROM pg_catalog.pg_class WHERE relname = ANY (ARRAY(SELECT name FROM cacheable))
    AND relpersistence <> 't' AND oid NOT IN (SELECT id FROM cacheable)
$$;
CREATE OR REPLACE FUNCTION pulse.hash_catalog() RETURNS bigint LANGUAGE plpgsql STABLE
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  role_hash numeric;
BEGIN
  IF has_table_privilege('pg_authid', 'SELECT') THEN
    role_hash := (SELECT sum(hashtextextended(xmin::text, oid::bigint)) FROM pg_authid);
  ELSE
    role_hash := (SELECT sum(hashtextextended(concat(rolname, rolsuper, rolbypassrls, rolinherit), oid::bigint))
                  FROM pg_roles);
  END IF;
  RETURN (SELECT hashtextextended(concat(role_hash, ' ', sum(hashtextextended(entry, 0))), 0) FROM (
    SELECT concat_ws(' ', xmin, roleid, member) FROM pg_auth_members
    UNION ALL SELECT concat_ws(' ', xmin, oid, datdba) FROM pg_database WHERE datname = current_database()
    UNION ALL SELECT concat_ws(' ', xmin, setdatabase, setrole) FROM pg_db_role_setting
      WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    UNION ALL SELECT concat_ws(' ', xmin, oid) FROM pg_event_trigger WHERE starts_with(evtname, 'pulse_ddl_')
    UNION ALL SELECT concat_ws(' ', xmin, oid) FROM pg_trigger WHERE tgrelid = 'pulse.commit_guard'::regclass
    UNION ALL SELECT id::text FROM pulse.list_shadowing_relations()
    UNION ALL (SELECT DISTINCT ON (refobjid) concat_ws(' ', xmin, refobjid, objid) FROM pg_shdepend
      WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND deptype = 'o'
        AND (classid = 'pg_namespace'::regclass
             OR classid = 'pg_class'::regclass AND objid IN (SELECT id FROM pulse.list_cacheable_relations()))
      ORDER BY refobjid, objid)) AS entries(entry));
END $$;
CREATE OR REPLACE FUNCTION pulse.get_start_id() RETURNS bigint LANGUAGE sql STABLE
RETURN hashtextextended(extract(epoch FROM pg_postmaster_start_time())::text, (pg_control_system()).system_identifier);
CREATE OR REPLACE FUNCTION pulse.get_server_id() RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN hashtextextended(concat_ws(' ', pulse.get_version(), extract(epoch FROM pg_postmaster_start_time()),
    'pulse.installation'::regclass::oid), pulse.hash_catalog());
END $$;
CREATE OR REPLACE FUNCTION pulse.mark_catalog_changes() RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NULL OR current_setting('track_counts')::boolean AND NOT EXISTS (
      SELECT FROM unnest('{pg_authid, pg_auth_members, pg_db_role_setting, pg_shdepend, pg_class}'::regclass[]) AS id
      WHERE pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id)
        + pg_stat_get_xact_tuples_deleted(id) > 0) THEN
    RETURN;
  END IF;
  IF EXISTS (SELECT FROM pulse.tracked_tables) AND (
      EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock'
        AND relation = ANY ('{pg_authid, pg_auth_members, pg_db_role_setting, pg_database}'::regclass[]))
      OR EXISTS (SELECT FROM pulse.list_shadowing_relations() WHERE age(row_version) <= 0)
      OR (NOT current_setting('track_counts')::boolean
          OR pg_stat_get_xact_tuples_updated('pg_shdepend'::regclass)
            + pg_stat_get_xact_tuples_deleted('pg_shdepend'::regclass) > 0)
        AND (EXISTS (SELECT FROM pulse.list_cacheable_relations() WHERE age(row_version) <= 0)
             OR EXISTS (SELECT FROM pg_namespace WHERE age(xmin) <= 0 AND NOT starts_with(nspname, 'pg_')))) THEN
    PERFORM pulse.mark_schema_changed();
  END IF;
END $$;
CREATE OR REPLACE FUNCTION pulse.insert_guard_row() RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET enable_seqscan = off AS $$
DECLARE
  guard_row pg_catalog.tid;
BEGIN
  INSERT INTO pulse.commit_guard VALUES ('') RETURNING ctid INTO guard_row;
  DELETE FROM pulse.commit_guard WHERE ctid OPERATOR(pg_catalog.=) guard_row;
END $$;
CREATE OR REPLACE FUNCTION pulse.queue_commit_check() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  SET CONSTRAINTS pulse.check_commit DEFERRED;
  PERFORM pulse.insert_guard_row();
END $$;
CREATE OR REPLACE FUNCTION pulse.record_attachment(source_id bigint, cluster_id bigint) RETURNS text LANGUAGE sql
RETURN concat(set_config('pulse.cluster_id', cluster_id::text, true), pg_advisory_xact_lock_shared(source_id));
CREATE OR REPLACE FUNCTION pulse.record_change(table_key bigint, row_keys bigint[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  max_length CONSTANT int := 20480;
  keys text := current_setting('pulse.keys', true);
  unused text;
  key bigint;
BEGIN
  IF (keys <> '') IS NOT TRUE THEN
    unused := set_config('pulse.keys',
      concat(' ', array_to_string(coalesce(row_keys, ARRAY[~table_key]) || table_key, ' '), ' '), true);
    PERFORM pulse.record_attachment(source_id, cluster_id) FROM pulse.installation;
    unused := pulse.queue_commit_check();
    RETURN;
  END IF;
  BEGIN
    UNLISTEN pulse_unused_channel;
  EXCEPTION WHEN insufficient_privilege THEN
    RAISE EXCEPTION 'a function cannot change a table that Pulse Cache tracks during REFRESH MATERIALIZED VIEW, CREATE INDEX or another maintenance command'
      USING ERRCODE = 'feature_not_supported', HINT = 'Make the change in a separate statement.';
  END;
  IF row_keys IS NULL OR octet_length(keys) > max_length THEN
    row_keys := ARRAY[~table_key];
  END IF;
  FOREACH key IN ARRAY row_keys || table_key LOOP
    IF strpos(keys, ' ' || key::text || ' ') = 0 THEN
      keys := set_config('pulse.keys', ' ' || key::text || keys, true);
    ELSIF key = ~table_key THEN
      RETURN;
    END IF;
  END LOOP;
END $$;
CREATE OR REPLACE FUNCTION pulse.format_changes() RETURNS text LANGUAGE sql
RETURN pg_current_xact_id()::text || rtrim(current_setting('pulse.keys', true));
CREATE OR REPLACE FUNCTION pulse.format_changes_with_generation() RETURNS text LANGUAGE sql
RETURN concat(pg_current_xact_id(), ' +' || nullif(current_setting('pulse.generation', true), ''),
  rtrim(current_setting('pulse.keys', true)));
CREATE OR REPLACE FUNCTION pulse.get_changes() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pulse.mark_catalog_changes();
  IF current_setting('pulse.keys', true) <> '' THEN
    PERFORM set_config('pulse.generation', pg_sequence_last_value('pulse.generation')::text, true);
    RETURN (SELECT concat_ws(' ', 'v2', coalesce(cluster_id, 0), pulse.get_server_id(),
                     (extract(epoch FROM clock_timestamp() - now()) * 1000000)::bigint,
                     (SELECT source_id FROM pulse.installation),
                     pulse.get_start_id(), pulse.format_changes_with_generation())
            FROM pulse.binding WHERE is_enforced LIMIT 1);
  END IF;
  RETURN NULL;
END $$;
CREATE OR REPLACE FUNCTION pulse.list_committing_transactions() RETURNS SETOF xid LANGUAGE sql
SET search_path = pg_catalog, pg_temp AS $$
  SELECT unnest(array_agg(transactionid) FILTER (WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock'))
  FROM pg_locks GROUP BY virtualtransaction
  HAVING bool_or(relation = 'pulse.generation'::regclass AND mode = 'RowExclusiveLock'
                 AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
    AND bool_or(relation = 'pulse.commit_guard'::regclass)
$$;
CREATE OR REPLACE FUNCTION pulse.confirm_barrier(receipt text) RETURNS text LANGUAGE sql
RETURN set_config('pulse.receipt', receipt, true);
CREATE OR REPLACE FUNCTION pulse.get_receipt_cluster_id() RETURNS bigint LANGUAGE sql
RETURN substring(current_setting('pulse.receipt', true), '^(-?[0-9]+):')::bigint;
CREATE OR REPLACE FUNCTION pulse.has_receipt(cluster_id bigint) RETURNS boolean LANGUAGE sql
RETURN current_setting('pulse.receipt', true)
    = cluster_id::text || ':' || encode(sha256(textsend(pulse.format_changes())), 'hex')
  OR current_setting('pulse.receipt', true)
    = cluster_id::text || ':' || encode(sha256(textsend(pulse.format_changes_with_generation())), 'hex');
CREATE OR REPLACE FUNCTION pulse.has_confirmed_changes(cluster_id bigint) RETURNS boolean LANGUAGE sql
RETURN current_setting('pulse.confirmed', true) = cluster_id::text || ':' || pulse.format_changes();
CREATE OR REPLACE FUNCTION pulse.is_nested_trigger() RETURNS boolean LANGUAGE sql
RETURN pg_trigger_depth() > 1;
CREATE OR REPLACE FUNCTION pulse.finish_check() RETURNS text LANGUAGE sql
RETURN set_config('pulse.keys', '', true) || pulse.require_durable_commit();
CREATE OR REPLACE FUNCTION pulse.check_commit() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  binding pulse.binding;
  unused pg_catalog.text;
BEGIN
  SELECT * INTO binding FROM pulse.binding;
  IF pulse.has_confirmed_changes(binding.cluster_id) THEN
    unused := pulse.finish_check();
    RETURN NULL;
  ELSIF pulse.is_nested_trigger() THEN
    PERFORM pulse.queue_commit_check();
    RETURN NULL;
  ELSIF binding.cluster_id IS NULL THEN
    PERFORM pulse.bind_cluster(id, 0) FROM pulse.get_receipt_cluster_id() AS id WHERE pulse.has_receipt(id);
    SELECT * INTO binding FROM pulse.binding;
  END IF;
  IF binding.is_enforced IS NOT FALSE AND pulse.has_receipt(binding.cluster_id) IS NOT TRUE THEN
    RAISE EXCEPTION 'this transaction changed a table that Pulse Cache tracks, or the schema, but did not pass the write barrier of the cluster to which the database is attached'
      USING ERRCODE = 'object_not_in_prerequisite_state',
        HINT = 'Run the SQL with "pulse postgres exec", or commit through PostgresTracker, the '
          'Spring starter or the sidecar. A procedure or a script cannot commit by itself: remove '
          'its COMMIT. For COPY FROM STDIN, or a view or operator that writes, call '
          'setAutoCommit(false) and commit() on the wrapped connection. After a change, do not run '
          'SET CONSTRAINTS ALL IMMEDIATE or RESET ALL. If the cluster is down, run '
          '"pulse postgres detach".';
  END IF;
  unused := pulse.finish_check();
  RETURN NULL;
END $$;
DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'pulse.commit_guard'::regclass) THEN
    CREATE CONSTRAINT TRIGGER check_commit AFTER INSERT ON pulse.commit_guard
      DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pulse.check_commit();
  END IF;
  IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'pulse.commit_guard'::regclass AND tgenabled <> 'A') THEN
    ALTER TABLE pulse.commit_guard ENABLE ALWAYS TRIGGER check_commit;
  END IF;
END $$;
CREATE OR REPLACE FUNCTION pulse.record_truncate() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pulse.record_change(TG_ARGV[0]::bigint, NULL);
  RETURN NULL;
END $$;
CREATE OR REPLACE FUNCTION pulse.mark_schema_changed() RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE pulse.installation SET schema_version = pg_current_xact_id()
    WHERE schema_version <> pg_current_xact_id();
  PERFORM pulse.record_change(0, '{}');
END $$;
CREATE OR REPLACE FUNCTION pulse.has_ended(system_id bigint, id xid8, includes_earlier boolean)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NOT NULL THEN
    RAISE EXCEPTION 'pulse.has_ended needs a new transaction, because an old id hides later ones';
  END IF;
  RETURN (SELECT system_id IN (pulse.get_start_id(), system_identifier) FROM pg_control_system())
    AND (id >= pg_current_xact_id()
         OR CASE WHEN includes_earlier THEN id < pg_snapshot_xmin(pg_current_snapshot()) OR NOT EXISTS (
                   SELECT FROM pg_locks GROUP BY virtualtransaction
                   HAVING bool_or(granted AND age(transactionid) >= age(xid(id)))
                     AND bool_or(relation = 'pulse.commit_guard'::regclass
                                 AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
                                 OR locktype = 'advisory'
                                 AND ((classid::bigint << 32) | objid::bigint) = (SELECT source_id FROM pulse.installation)))
                 ELSE pg_visible_in_snapshot(id, pg_current_snapshot()) END);
END $$;
CREATE OR REPLACE FUNCTION pulse.get_tracked_table(target regclass) RETURNS pulse.tracked_tables
LANGUAGE plpgsql AS $$
DECLARE
  tracked pulse.tracked_tables;
BEGIN
  SELECT * INTO tracked FROM pulse.tracked_tables WHERE relation = target;
  IF NOT FOUND THEN
    RAISE EXCEPTION 'table % is not tracked by Pulse Cache', target
      USING HINT = 'Run "pulse postgres track".';
  END IF;
  RETURN tracked;
END $$;
CREATE OR REPLACE FUNCTION pulse.mark_changed(target regclass) RETURNS void LANGUAGE sql AS $$
  SELECT pulse.record_change((pulse.get_tracked_table(target)).table_key, NULL)
$$;
CREATE OR REPLACE FUNCTION pulse.list_relations(target regclass) RETURNS SETOF regclass
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE tree(relation) AS (
    SELECT target::oid
    UNION ALL SELECT inhrelid FROM pg_catalog.pg_inherits, tree WHERE inhparent = relation)
  SELECT relation::regclass FROM tree
$$;
CREATE OR REPLACE FUNCTION pulse.find_tracked_ancestor(target regclass) RETURNS regclass
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE path(ancestor, depth) AS (
    SELECT target::oid, 0
    UNION ALL SELECT inhparent, depth + 1 FROM pg_catalog.pg_inherits, path WHERE inhrelid = ancestor)
  SELECT relation FROM path JOIN pulse.tracked_tables ON relation::oid = ancestor ORDER BY depth LIMIT 1
$$;
CREATE OR REPLACE FUNCTION pulse.has_tracked_rows(target regclass) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT pulse.find_tracked_ancestor(target) IS NOT NULL OR EXISTS (
    SELECT FROM pulse.list_relations(target) AS member JOIN pulse.tracked_tables ON relation = member)
$$;
CREATE OR REPLACE FUNCTION pulse.is_trackable(target regclass) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT bool_and(relkind IN ('r', 'p') AND relpersistence = 'p' AND (oid = target OR relispartition))
  FROM pulse.list_relations(target) AS member JOIN pg_catalog.pg_class ON oid = member
$$;
CREATE OR REPLACE FUNCTION pulse.find_table_problem(target regclass) RETURNS text
LANGUAGE sql STABLE SET jit = off AS $$
  SELECT CASE
    WHEN root IS NULL THEN format('%s is not tracked; run "pulse postgres track"', target)
    WHEN NOT pulse.is_trackable(root) THEN
      format('%s is unlogged, or has an inheritance child or a foreign or unlogged partition', root)
    WHEN EXISTS (SELECT FROM pulse.list_relations(root) AS member
                 WHERE (SELECT count(*) FROM pg_catalog.pg_trigger WHERE tgrelid = member
                          AND tgname IN ('pulse_rows', 'pulse_truncate') AND tgenabled = 'A') < 2) THEN
      format('a trigger of %s is missing or disabled; run "pulse postgres track"', root)
    END
  FROM pulse.find_tracked_ancestor(target) AS root
$$;
CREATE OR REPLACE FUNCTION pulse.find_key_type(column_type oid) RETURNS oid LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT CASE
      WHEN typtype = 'd' THEN pulse.find_key_type(typbasetype)
      WHEN typtype = 'e' THEN 'anyenum'::regtype::oid
      WHEN pg_type.oid = 'varchar'::regtype THEN 'text'::regtype::oid
      ELSE (SELECT opcintype FROM pg_opclass JOIN pg_am ON pg_am.oid = opcmethod
              JOIN pg_amproc ON (amprocfamily, amproclefttype, amprocnum) = (opcfamily, opcintype, 2)
            WHERE amname = 'hash' AND opcdefault AND opcintype = pg_type.oid)
      END
    FROM pg_type WHERE oid = column_type);
END $$;
CREATE OR REPLACE FUNCTION pulse.list_hashable_columns(target regclass)
RETURNS TABLE (name text, number smallint, signature text) LANGUAGE sql STABLE AS $$
  SELECT attname::text, attnum, concat_ws(' ', quote_ident(attname), atttypid, atttypmod, attcollation)
  FROM pg_catalog.pg_attribute
  WHERE attrelid = target AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'
    AND pulse.find_key_type(atttypid) IS NOT NULL
$$;
CREATE OR REPLACE FUNCTION pulse.list_indexed_columns(target regclass) RETURNS text[]
LANGUAGE sql STABLE AS $$
  SELECT ARRAY(SELECT name FROM pulse.list_hashable_columns(target)
    WHERE number IN (SELECT indkey[0] FROM pg_catalog.pg_index WHERE indrelid = target)
      OR number IN (SELECT unnest(conkey) FROM pg_catalog.pg_constraint
                    WHERE conrelid = target AND contype IN ('p', 'u', 'f')))
$$;
CREATE OR REPLACE FUNCTION pulse.get_column_seed(table_key bigint, column_name text) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtextextended(column_name COLLATE "C", table_key);
CREATE OR REPLACE FUNCTION pulse.format_composite_keys(target regclass, table_key bigint, key_columns text[])
RETURNS text LANGUAGE sql STABLE AS $$
  SELECT coalesce(string_agg(DISTINCT ';' || seeds, '' ORDER BY ';' || seeds), '') FROM (
    SELECT string_agg(pulse.get_column_seed(table_key, attname)::text, ',' ORDER BY array_position(conkey, attnum))
    FROM pg_catalog.pg_constraint JOIN pg_catalog.pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
    WHERE conrelid = target AND contype IN ('p', 'u')
    GROUP BY pg_constraint.oid HAVING count(*) > 1 AND bool_and(attname = ANY (key_columns))) AS keys(seeds)
$$;
CREATE OR REPLACE FUNCTION pulse.refresh_columns(target regclass, added_columns text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  tracked pulse.tracked_tables;
  key_columns text[];
  new_signature text;
BEGIN
  FOR pass IN 1..2 LOOP
    tracked := pulse.get_tracked_table(target);
    SELECT coalesce(array_agg(name ORDER BY name), '{}'), coalesce(string_agg(signature, ',' ORDER BY name), '')
      INTO key_columns, new_signature
      FROM pulse.list_hashable_columns(target) WHERE name = ANY (tracked.column_names || added_columns);
    new_signature := new_signature || pulse.format_composite_keys(target, tracked.table_key, key_columns);
    IF new_signature = tracked.signature THEN
      RETURN;
    END IF;
    EXECUTE format('LOCK TABLE %s IN SHARE ROW EXCLUSIVE MODE', target);
  END LOOP;
  UPDATE pulse.tracked_tables SET column_names = key_columns, signature = new_signature
    WHERE relation = target;
  PERFORM pulse.generate_row_function(target);
END $$;
CREATE OR REPLACE FUNCTION pulse.generate_row_function(target regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  tracked pulse.tracked_tables := pulse.get_tracked_table(target);
  row_keys text[];
BEGIN
  WITH column_keys AS (
    SELECT row_name, seed::text,
      format('CASE WHEN %1$s."%2$s" IS NOT NULL THEN hash_array_extended(ARRAY[%1$s."%2$s"], %3$L) END',
             row_name, replace(column_name, '"', '""'), seed) AS expression
    FROM unnest(tracked.column_names) AS column_name, unnest(ARRAY['OLD', 'NEW']) AS row_name,
      pulse.get_column_seed(tracked.table_key, column_name) AS seed)
  SELECT array_agg(expression) INTO row_keys FROM (
    SELECT expression FROM column_keys
    UNION ALL SELECT string_agg(expression, ' # ')
      FROM string_to_table(substring(tracked.signature FROM ';([-0-9,;]+)$'), ';') AS seeds
        JOIN column_keys ON seed = ANY (string_to_array(seeds, ','))
      GROUP BY seeds, row_name) AS keys;
  EXECUTE format(
    'CREATE OR REPLACE FUNCTION pulse.record_rows_%s() RETURNS trigger LANGUAGE plpgsql AS %L',
    to_hex(tracked.table_key),
    format($body$
      DECLARE
        unused text;
      BEGIN
        IF current_setting('pulse.keys', true) <> '' THEN
          unused := pulse.record_change(%L, array_remove(ARRAY[%s]::bigint[], NULL));
        ELSE
          unused := set_config('pulse.keys', concat_ws(' ', '', %s, ''), true);
          PERFORM pulse.record_attachment(source_id, cluster_id) FROM pulse.installation;
          unused := pulse.insert_guard_row();
        END IF;
        RETURN NULL;
      END $body$,
      tracked.table_key, array_to_string(row_keys, ', '),
      array_to_string(row_keys || quote_literal(tracked.table_key), ', ')));
END $$;
CREATE OR REPLACE FUNCTION pulse.enable_triggers(member regclass, table_key bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format(
    'CREATE OR REPLACE TRIGGER pulse_truncate AFTER TRUNCATE ON %s '
    'EXECUTE FUNCTION pulse.record_truncate(%L)', member, table_key);
  EXECUTE format(
    'ALTER TABLE %s ENABLE ALWAYS TRIGGER pulse_rows, ENABLE ALWAYS TRIGGER pulse_truncate', member);
END $$;
CREATE OR REPLACE FUNCTION pulse.refresh_tables() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  dropped_key bigint;
  former_partition regclass;
BEGIN
  FOR dropped_key IN DELETE FROM pulse.tracked_tables
      WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = relation) RETURNING table_key LOOP
    EXECUTE format('DROP FUNCTION IF EXISTS pulse.record_rows_%s', to_hex(dropped_key));
  END LOOP;
  PERFORM pulse.refresh_columns(relation, '{}') FROM pulse.tracked_tables;
  PERFORM pulse.enable_triggers(member, table_key)
    FROM pulse.tracked_tables, pulse.list_relations(relation) AS member
    WHERE member <> relation AND pulse.is_trackable(relation)
      AND ARRAY(SELECT tgname::text FROM pg_trigger WHERE tgrelid = member
                  AND tgname IN ('pulse_rows', 'pulse_truncate')) = '{pulse_rows}';
  FOR former_partition IN SELECT tgrelid FROM pg_trigger
      WHERE tgname = 'pulse_truncate' AND pulse.find_tracked_ancestor(tgrelid) IS NULL LOOP
    EXECUTE format('DROP TRIGGER pulse_truncate ON %s', former_partition);
  END LOOP;
END $$;
CREATE OR REPLACE FUNCTION pulse.merge_tracked_partitions(target regclass) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  merged pulse.tracked_tables;
BEGIN
  FOR merged IN DELETE FROM pulse.tracked_tables
      WHERE relation IN (SELECT relid FROM pg_partition_tree(target) WHERE level > 0) RETURNING * LOOP
    EXECUTE format('DROP FUNCTION IF EXISTS pulse.record_rows_%s', to_hex(merged.table_key));
    PERFORM pulse.refresh_columns(target, merged.column_names);
  END LOOP;
  RETURN FOUND;
END $$;
CREATE OR REPLACE FUNCTION pulse.check_owner(target regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT (SELECT pg_has_role(session_user, relowner, 'MEMBER') FROM pg_class WHERE oid = target) THEN
    RAISE EXCEPTION 'role % does not own table %', session_user, target
      USING ERRCODE = 'insufficient_privilege';
  ELSIF NOT (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = target) THEN
    RAISE EXCEPTION 'role %, which installed the schema pulse, must be a member of the owner of table %', current_user, target
      USING ERRCODE = 'insufficient_privilege';
  END IF;
END $$;
CREATE OR REPLACE FUNCTION pulse.track_table(target regclass, added_columns text[] DEFAULT '{}')
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  invalid_column text := (SELECT unnest(added_columns)
                          EXCEPT SELECT name FROM pulse.list_hashable_columns(target) LIMIT 1);
  key bigint;
BEGIN
  PERFORM pulse.check_owner(target);
  IF EXISTS (SELECT FROM pg_inherits WHERE inhrelid = target) OR NOT pulse.is_trackable(target) THEN
    RAISE EXCEPTION 'cannot track %: expected a logged table without inheritance, or the root of a partitioned table', target;
  ELSIF invalid_column IS NOT NULL THEN
    RAISE EXCEPTION 'cannot track column "%" of %: expected a stored column of a scalar type with a hash function',
      invalid_column, target;
  END IF;
  PERFORM set_config('pulse.is_installing', 'on', true);
  INSERT INTO pulse.tracked_tables (relation, column_names) VALUES (target, '{}') ON CONFLICT DO NOTHING;
  key := (pulse.get_tracked_table(target)).table_key;
  PERFORM pulse.refresh_columns(target, added_columns || pulse.list_indexed_columns(target));
  EXECUTE format(
    'CREATE OR REPLACE TRIGGER pulse_rows AFTER INSERT OR UPDATE OR DELETE ON %s '
    'FOR EACH ROW EXECUTE FUNCTION pulse.record_rows_%s()', target, to_hex(key));
  PERFORM pulse.enable_triggers(member, key) FROM pulse.list_relations(target) AS member;
  IF pulse.merge_tracked_partitions(target) THEN
    PERFORM pulse.mark_schema_changed();
  END IF;
  PERFORM set_config('pulse.is_installing', '', true);
  UPDATE pulse.installation SET schema_version = pg_current_xact_id();
  PERFORM pulse.require_durable_commit();
END $$;
CREATE OR REPLACE FUNCTION pulse.untrack_table(target regclass) RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  PERFORM pulse.check_owner(target);
  PERFORM set_config('pulse.is_installing', 'on', true);
  EXECUTE format('DROP FUNCTION IF EXISTS pulse.record_rows_%s CASCADE',
                 to_hex((pulse.get_tracked_table(target)).table_key));
  DELETE FROM pulse.tracked_tables WHERE relation = target;
  PERFORM pulse.refresh_tables();
  PERFORM set_config('pulse.is_installing', '', true);
  PERFORM pulse.mark_schema_changed();
END $$;
DO $$
DECLARE
  names CONSTANT text[] := '{role, search_path, row_security, transform_null_equals, array_nulls,
    standard_conforming_strings, timezone, datestyle, intervalstyle, bytea_output, lc_monetary,
    lc_numeric, lc_time, default_text_search_config}';
BEGIN
  EXECUTE format(
    'CREATE OR REPLACE FUNCTION pulse.list_setting_names() RETURNS text[] LANGUAGE sql IMMUTABLE RETURN %L::text[];'
    'CREATE OR REPLACE FUNCTION pulse.list_settings() RETURNS text[] LANGUAGE sql STABLE '
    'RETURN ARRAY[current_user::text COLLATE "default", %s]',
    names, (SELECT string_agg(format('current_setting(%L)', name), ', ') FROM unnest(names[2:]) AS name));
END $$;
CREATE OR REPLACE FUNCTION pulse.list_pinned_setting_names() RETURNS text[] LANGUAGE sql IMMUTABLE
RETURN pulse.list_setting_names()
  || '{extra_float_digits, gin_fuzzy_search_limit, quote_all_identifiers, timezone_abbreviations, xmlbinary}'::text[];
CREATE OR REPLACE FUNCTION pulse.find_reload_problem(name text, source text) RETURNS text
LANGUAGE sql STABLE
RETURN CASE WHEN source IN ('default', 'environment variable', 'configuration file')
    AND lower(name COLLATE "C") = ANY (pulse.list_pinned_setting_names())
  THEN format('a reload of the configuration could change %1$s in this session; run "pulse postgres install" '
    'or "ALTER DATABASE %2$I SET %1$s FROM CURRENT", and open new connections', name, current_database()) END;
CREATE OR REPLACE FUNCTION pulse.find_unpinned_setting() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT min(pulse.find_reload_problem(name, source)) FROM pg_catalog.pg_settings);
END $$;
CREATE OR REPLACE FUNCTION pulse.pin_settings() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  setting_name text;
  has_iso_dates boolean := false;
BEGIN
  IF has_table_privilege('pg_catalog.pg_file_settings', 'SELECT') THEN
    has_iso_dates := NOT EXISTS (SELECT FROM pg_catalog.pg_file_settings
      WHERE applied AND name ILIKE 'datestyle' AND setting ~* 'sql|postgres|german');
  END IF;
  FOR setting_name IN SELECT name FROM pg_catalog.pg_settings
      WHERE (pulse.find_reload_problem(name, source) IS NOT NULL OR name = 'DateStyle' AND has_iso_dates)
        AND NOT EXISTS (SELECT FROM pg_catalog.pg_db_role_setting, unnest(setconfig) AS assignment
          WHERE setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))
            AND setrole = 0 AND starts_with(assignment, name || '=')) LOOP
    EXECUTE format('ALTER DATABASE %I SET %I FROM CURRENT', current_database(), setting_name);
  END LOOP;
EXCEPTION WHEN insufficient_privilege THEN
  NULL; -- Each miss names the command, which the owner of the database can run.
END $$;
CREATE OR REPLACE FUNCTION pulse.find_missing_role_declaration() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN CASE WHEN lower(coalesce(nullif(current_setting('pulse.trust_role_changes', true), ''), (
      SELECT split_part(assignment, '=', 2) FROM pg_catalog.pg_db_role_setting, unnest(setconfig) AS assignment
      WHERE setdatabase = (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database())
        AND setrole = 0 AND starts_with(assignment, 'pulse.trust_role_changes=')), '')) NOT IN ('on', 'true', 'yes', '1')
    THEN format('if you change roles and owners only through the write barrier, as with "pulse postgres exec", '
      'run: ALTER DATABASE %I SET pulse.trust_role_changes = on', current_database()) END;
END $$;
CREATE OR REPLACE FUNCTION pulse.get_defaults(OUT changed_settings text[], OUT defaults text[])
LANGUAGE plpgsql AS $$
DECLARE
  settings text[] := pulse.list_settings();
BEGIN
  PERFORM set_config(name, NULL, true)
    FROM unnest('{session_authorization}' || pulse.list_setting_names()) AS name;
  SELECT coalesce(array_agg(name) FILTER (WHERE setting <> default_setting), '{}'),
      array_agg(name || '=' || default_setting)
    INTO changed_settings, defaults
    FROM unnest(pulse.list_setting_names(), settings, pulse.list_settings())
      AS entry(name, setting, default_setting);
  RAISE SQLSTATE 'PC001';
EXCEPTION WHEN SQLSTATE 'PC001' THEN
  RETURN;
END $$;
CREATE OR REPLACE FUNCTION pulse.find_outdated_default() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  default_sources CONSTANT text[] := '{global, database, user, database user}';
  entry record;
  problem text;
BEGIN
  FOR entry IN SELECT name, setting, source, (
        SELECT substr(assignment, length(name) + 2) FROM pg_catalog.pg_db_role_setting, unnest(setconfig) AS assignment
        WHERE setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))
          AND (setrole = 0 OR pg_get_userbyid(setrole) = session_user) AND starts_with(assignment, name || '=')
        ORDER BY setrole = 0, setdatabase = 0 LIMIT 1) AS new_value
      FROM pg_catalog.pg_settings
      WHERE lower(name COLLATE "C") = ANY (pulse.list_pinned_setting_names()) AND source NOT IN ('client', 'session') LOOP
    problem := coalesce(problem, pulse.find_reload_problem(entry.name, entry.source));
    IF (CASE WHEN entry.new_value IS NULL THEN entry.source = ANY (default_sources)
        ELSE set_config(entry.name, entry.new_value, true) <> entry.setting END) THEN
      problem := format('the default of %s has changed since the session began', entry.name);
    END IF;
  END LOOP;
  RAISE SQLSTATE 'PC001';
EXCEPTION
  WHEN SQLSTATE 'PC001' THEN RETURN problem;
  WHEN invalid_parameter_value THEN RETURN SQLERRM;
END $$;
DO $$
BEGIN
  IF to_regproc('pulse.verify_session') IS NOT NULL THEN
    DROP FUNCTION pulse.get_session, pulse.verify_session;
  END IF;
END $$;
CREATE OR REPLACE FUNCTION pulse.hash_session(installation pulse.installation) RETURNS bigint
LANGUAGE sql STABLE
RETURN hash_array_extended(pulse.list_settings(), hash_array_extended(current_schemas(false),
  hashfloat8extended(date_part('epoch', pg_postmaster_start_time()),
    hashtextextended(installation.schema_version::text, coalesce(installation.cluster_id, 0)))));
CREATE OR REPLACE FUNCTION pulse.has_temporary_objects() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_depend
    WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema());
END $$;
CREATE OR REPLACE FUNCTION pulse.find_session_problem(is_auto_commit boolean) RETURNS text
LANGUAGE sql VOLATILE
RETURN CASE
  WHEN pg_is_in_recovery() THEN 'the server is a standby'
  WHEN pg_current_xact_id_if_assigned() IS NOT NULL THEN 'the transaction has uncommitted changes'
  WHEN NOT is_auto_commit AND current_setting('transaction_isolation') IN ('repeatable read', 'serializable')
    THEN 'the transaction takes its snapshot before the grants'
  WHEN pg_my_temp_schema() <> 0 AND pulse.has_temporary_objects() THEN 'the session has temporary objects'
  END;
CREATE OR REPLACE FUNCTION pulse.get_session(is_auto_commit boolean,
  OUT source_id bigint, OUT server_id bigint, OUT cluster_id bigint, OUT schema_version xid8,
  OUT is_detached boolean, OUT lease_ms bigint, OUT fingerprint bigint, OUT session_hash bigint,
  OUT problem text)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  installation pulse.installation;
BEGIN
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
    WHEN NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'pulse.commit_guard'::regclass AND tgenabled = 'A')
      THEN 'the commit check is disabled; run "pulse postgres install" as a superuser'
    WHEN NOT EXISTS (SELECT FROM pulse.tracked_tables) THEN 'no table is tracked; run "pulse postgres track"'
    END);
END $$;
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
CREATE OR REPLACE FUNCTION pulse.begin_analysis() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_locks, pulse.installation WHERE transactionid = xid(schema_version)) THEN
    RETURN;
  END IF;
  PERFORM pg_relation_is_updatable('pulse.commit_guard', false);
  BEGIN
    PERFORM set_config('log_min_messages', 'fatal', true);
  EXCEPTION WHEN insufficient_privilege THEN
    NULL; -- The server's log gets the tree too.
  END;
  PERFORM set_config('jit', 'off', true);
  PERFORM set_config('client_min_messages', 'log', true), set_config('debug_pretty_print', 'off', true),
    set_config('debug_print_rewritten', 'on', true);
END $$;
CREATE OR REPLACE FUNCTION pulse.can_hide_type(name name, namespace oid) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_type LEFT JOIN pg_class ON pg_class.oid = typrelid
    WHERE typname = name AND typnamespace <> namespace
      AND typnamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema')
      AND (typrelid = 0 OR relkind IN ('v', 'c') OR pulse.find_tracked_ancestor(typrelid) IS NOT NULL))
$$;
CREATE OR REPLACE FUNCTION pulse.has_shadowing_objects(namespace oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_operator WHERE oprnamespace = namespace)
    OR EXISTS (SELECT FROM pg_collation WHERE collnamespace = namespace)
    OR EXISTS (SELECT FROM pg_ts_config WHERE cfgnamespace = namespace)
    OR EXISTS (SELECT FROM pg_proc AS revealed JOIN pg_proc AS namesake USING (proname)
        JOIN pg_language ON pg_language.oid = namesake.prolang
      WHERE revealed.pronamespace = namespace AND namesake.pronamespace <> namespace
        AND (lanname IN ('c', 'internal') OR namesake.pronamespace = 'pg_catalog'::regnamespace))
$$;
CREATE OR REPLACE FUNCTION pulse.has_transaction_snapshot() RETURNS boolean LANGUAGE sql STABLE
RETURN current_setting('transaction_isolation') IN ('repeatable read', 'serializable');
CREATE OR REPLACE FUNCTION pulse.can_affect_queries(
  command_tag text, object_type text, class regclass, object oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF command_tag IN ('COMMENT', 'REINDEX', 'REFRESH MATERIALIZED VIEW', 'ALTER DEFAULT PRIVILEGES',
                     'CREATE SCHEMA', 'SECURITY LABEL') THEN
    RETURN false;
  ELSIF command_tag = 'GRANT' THEN
    RETURN object_type = 'SCHEMA' AND (pulse.has_transaction_snapshot()
      OR EXISTS (SELECT FROM pg_type WHERE typcategory <> 'A' AND pulse.can_hide_type(typname, typnamespace))
      OR EXISTS (SELECT FROM pg_namespace WHERE age(xmin) <= 0 AND pulse.has_shadowing_objects(oid)));
  ELSIF pulse.has_transaction_snapshot() AND object_type <> 'index'
      AND NOT starts_with(coalesce((pg_identify_object(class, object, 0)).schema, ''), 'pg_temp') THEN
    RETURN true;
  END IF;
  RETURN CASE class
    WHEN 'pg_class'::regclass THEN (SELECT
        CASE WHEN root IS NOT NULL -- A new partition is empty.
               THEN command_tag <> 'CREATE TABLE' OR NOT pulse.is_trackable(root)
             WHEN pulse.has_tracked_rows(object) THEN true
             WHEN relpersistence = 't' THEN false
             WHEN relkind IN ('v', 'c') THEN command_tag NOT LIKE 'CREATE %' OR NOT EXISTS (
               SELECT FROM pg_depend, pg_locks
               WHERE (pg_depend.classid, pg_depend.objid, deptype) = ('pg_type'::regclass, reltype, 'i')
                 AND transactionid = pg_depend.xmin AND pid = pg_backend_pid())
             ELSE false END
        OR (relpersistence <> 't' AND pulse.can_hide_type(relname, relnamespace))
      FROM pg_class, pulse.find_tracked_ancestor(object) AS root WHERE oid = object)
    WHEN 'pg_type'::regclass THEN (SELECT
        command_tag NOT LIKE 'CREATE %' OR pulse.can_hide_type(typname, typnamespace)
      FROM pg_type WHERE oid = object)
    WHEN 'pg_collation'::regclass THEN command_tag NOT LIKE 'CREATE %' OR (SELECT count(*) > 1
      FROM pg_collation AS changed JOIN pg_collation USING (collname) WHERE changed.oid = object)
    WHEN 'pg_proc'::regclass THEN EXISTS (SELECT
      FROM pg_proc AS changed JOIN pg_proc AS namesake USING (proname)
        JOIN pg_language ON pg_language.oid = namesake.prolang
      WHERE changed.oid = object
        AND (lanname IN ('c', 'internal') OR namesake.pronamespace = 'pg_catalog'::regnamespace))
      OR EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class, object, 'e'))
    WHEN 'pg_policy'::regclass THEN (SELECT pulse.find_tracked_ancestor(polrelid) IS NOT NULL
      FROM pg_policy WHERE oid = object)
    WHEN 'pg_trigger'::regclass THEN (SELECT
        tgname IN ('pulse_rows', 'pulse_truncate') OR pronamespace = 'pulse'::regnamespace
      FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid WHERE pg_trigger.oid = object)
    ELSE class::text !~ '^pg_(constraint|statistic_ext|publication|subscription|foreign_|user_mapping)'
    END IS NOT FALSE;
END $$;
CREATE OR REPLACE FUNCTION pulse.handle_ddl_end() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  is_change boolean;
BEGIN
  IF current_setting('pulse.is_installing', true) = 'on' THEN
    RETURN;
  ELSIF NOT EXISTS (SELECT FROM pulse.tracked_tables) THEN
    PERFORM FROM pulse.installation WHERE pulse.has_transaction_snapshot() FOR SHARE;
    RETURN;
  END IF;
  PERFORM set_config('pulse.is_installing', 'on', true);
  is_change := TG_TAG = 'DROP OWNED' OR current_setting('pulse.has_dropped', true) = 'on' OR EXISTS (
    SELECT FROM pg_event_trigger_ddl_commands()
    WHERE pulse.can_affect_queries(command_tag, object_type, classid, objid));
  PERFORM pulse.refresh_columns(relation, pulse.list_indexed_columns(relation) || ARRAY(
      SELECT attname::text FROM pg_attribute WHERE (attrelid, attnum) = (objid, objsubid)
        AND NOT column_names <@ ARRAY(SELECT name FROM pulse.list_hashable_columns(relation))))
    FROM pg_event_trigger_ddl_commands(), pulse.list_relations(objid) AS member
      JOIN pulse.tracked_tables ON relation = member
    WHERE classid = 'pg_class'::regclass AND is_change;
  IF is_change OR EXISTS (SELECT FROM pg_event_trigger_ddl_commands()
      WHERE classid = 'pg_class'::regclass AND pulse.find_tracked_ancestor(objid) IS NOT NULL) THEN
    PERFORM pulse.refresh_tables();
  END IF;
  IF is_change THEN
    PERFORM pulse.mark_schema_changed();
  ELSIF TG_TAG = 'GRANT' THEN
    UPDATE pulse.installation SET schema_version = pg_current_xact_id() WHERE schema_version <> pg_current_xact_id();
  END IF;
  PERFORM set_config('pulse.is_installing', '', true), set_config('pulse.has_dropped', '', true);
END $$;
CREATE OR REPLACE FUNCTION pulse.handle_ddl_drop() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF current_setting('pulse.is_installing', true) IS DISTINCT FROM 'on' AND EXISTS (
      SELECT FROM pg_event_trigger_dropped_objects()
      WHERE (original OR normal OR object_type IN ('trigger', 'table column')) AND NOT is_temporary
        AND CASE object_type
          WHEN 'trigger' THEN address_names[3] IN ('pulse_rows', 'pulse_truncate')
          WHEN 'table column' THEN pulse.has_tracked_rows(objid)
          ELSE object_type !~ '^(table|table constraint|index|sequence|default value|function|procedure|schema|materialized view|foreign table|statistics object|publication.*|subscription|server|user mapping)$'
          END) THEN
    PERFORM set_config('pulse.has_dropped', 'on', true);
  END IF;
END $$;
CREATE OR REPLACE FUNCTION pulse.handle_ddl_start() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF current_query() ~* '\mdetach\M[^;]*((--|/\*|["''$]).*)?\mconcurrently\M'
      AND current_setting('pulse.is_installing', true) IS DISTINCT FROM 'on'
      AND (SELECT is_enforced FROM pulse.binding)
      AND EXISTS (SELECT FROM pg_class WHERE relkind = 'p'
                    AND (strpos(lower(current_query()), lower(replace(relname, '"', '""') COLLATE "default")) > 0
                         OR current_query() ~* 'u&"')
                    AND pulse.has_tracked_rows(oid)) THEN
    RAISE EXCEPTION 'DETACH PARTITION CONCURRENTLY cannot pass the write barrier of Pulse Cache'
      USING ERRCODE = 'feature_not_supported',
        HINT = 'Omit CONCURRENTLY, and run the SQL with "pulse postgres exec".';
  END IF;
END $$;
DO $$
DECLARE
  command text;
BEGIN
  DROP EVENT TRIGGER IF EXISTS pulse_ddl_start;
  DROP EVENT TRIGGER IF EXISTS pulse_ddl_end;
  DROP EVENT TRIGGER IF EXISTS pulse_ddl_drop;
  CREATE EVENT TRIGGER pulse_ddl_start ON ddl_command_start WHEN TAG IN ('ALTER TABLE')
    EXECUTE FUNCTION pulse.handle_ddl_start();
  CREATE EVENT TRIGGER pulse_ddl_end ON ddl_command_end EXECUTE FUNCTION pulse.handle_ddl_end();
  CREATE EVENT TRIGGER pulse_ddl_drop ON sql_drop EXECUTE FUNCTION pulse.handle_ddl_drop();
  ALTER EVENT TRIGGER pulse_ddl_start ENABLE ALWAYS;
  ALTER EVENT TRIGGER pulse_ddl_end ENABLE ALWAYS;
  ALTER EVENT TRIGGER pulse_ddl_drop ENABLE ALWAYS;
  FOR command IN SELECT name FROM (
      SELECT 'SCHEMA pulse', nspowner FROM pg_namespace WHERE nspname = 'pulse'
      UNION ALL SELECT 'FUNCTION ' || oid::regprocedure, proowner FROM pg_proc
        WHERE pronamespace = 'pulse'::regnamespace
      UNION ALL SELECT 'TABLE ' || oid::regclass, relowner FROM pg_class
        WHERE relnamespace = 'pulse'::regnamespace AND relkind IN ('r', 'S')
      ) AS objects(name, owner_id) WHERE pg_get_userbyid(owner_id) <> current_user LOOP
    EXECUTE format('ALTER %s OWNER TO CURRENT_USER', command);
  END LOOP;
END $$;
SELECT pulse.refresh_tables();
SELECT pulse.merge_tracked_partitions(relation) FROM pulse.tracked_tables
  ORDER BY (SELECT count(*) FROM pg_partition_ancestors(relation));
SELECT pulse.generate_row_function(relation) FROM pulse.tracked_tables;
SELECT pulse.refresh_columns(relation, pulse.list_indexed_columns(relation)) FROM pulse.tracked_tables;
UPDATE pulse.installation SET schema_version = pg_current_xact_id();
GRANT USAGE ON SCHEMA pulse TO PUBLIC;
GRANT SELECT ON pulse.installation, pulse.binding, pulse.tracked_tables,
  pulse.generation, pulse.lease_holder, pulse.lease_start TO PUBLIC;
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA pulse TO PUBLIC;
SET LOCAL search_path TO DEFAULT;
SELECT pulse.pin_settings();
SET LOCAL pulse.is_installing = '';
SELECT set_config('search_path', current_setting('pulse.caller_path'), true);
