-- The tables of the database side of Pulse Cache. The scripts run in one transaction, are
-- idempotent, and upgrade versions 1 to 6. They require PostgreSQL 14 or later.
--
-- A key is a 64-bit hash, so a collision can only invalidate too much.
--   0               blocked by DDL that can change the meaning of a query; read with every query
--   table_key       blocked by every change of a table; read by queries that depend on all its rows
--   ~table_key      blocked by changes whose rows are not listed; read with every row key
--   row keys        one per key column and value, hashed by the type's own hash function, so values
--                   that compare equal have the same key
--   composite keys  one per row and primary or unique key of several columns: the XOR of its row keys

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

-- Only in version 1.
DROP FUNCTION IF EXISTS pulse.record_ddl, pulse.get_read_keys, pulse.has_enabled_triggers CASCADE;

CREATE OR REPLACE FUNCTION pulse.generate_id() RETURNS bigint LANGUAGE sql
RETURN uuid_hash_extended(gen_random_uuid(), 0);

-- One row, for readers.
CREATE TABLE IF NOT EXISTS pulse.installation AS SELECT pulse.generate_id() AS source_id WITH NO DATA;

-- One row, for writers: the cluster whose barrier a commit must pass.
CREATE TABLE IF NOT EXISTS pulse.binding AS SELECT NULL::bigint AS cluster_id, true AS is_enforced WITH NO DATA;

CREATE TABLE IF NOT EXISTS pulse.tracked_tables (
  relation regclass PRIMARY KEY,
  table_key bigint NOT NULL DEFAULT pulse.generate_id(),
  column_names text[] NOT NULL
);

CREATE OR REPLACE FUNCTION pulse.has_column(relation regclass, column_name name) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM pg_attribute WHERE (attrelid, attname) = (relation, column_name));

-- ALTER TABLE would block every tracked query and commit, even if it changed nothing. Each table
-- has its own condition, because it may have been dropped and just been created again.
DO $$
BEGIN
  IF NOT pulse.has_column('pulse.installation', 'schema_version') THEN
    ALTER TABLE pulse.installation
      -- The last transaction that changed the schema or the tracking.
      ADD schema_version xid8 NOT NULL DEFAULT '0',
      -- The one cluster that may cache. NULL before its first use, and once detaching has begun.
      ADD cluster_id bigint,
      ADD is_detached boolean NOT NULL DEFAULT false,
      -- The longest lease.duration of any instance that has cached.
      ADD lease_ms bigint NOT NULL DEFAULT 0,
      REPLICA IDENTITY FULL;
  END IF;
  IF (SELECT relreplident <> 'f' FROM pg_class WHERE oid = 'pulse.binding'::regclass) THEN
    ALTER TABLE pulse.binding REPLICA IDENTITY FULL;
  END IF;
  IF NOT pulse.has_column('pulse.tracked_tables', 'signature') THEN
    -- The names, types and collations of the key columns for which the row trigger was generated,
    -- followed by the result of format_composite_keys.
    ALTER TABLE pulse.tracked_tables ADD signature text;
  END IF;
END $$;

-- Before version 4, a data-only restore could add a second row. The strictest binding stays.
DO $$
BEGIN
  IF to_regclass('pulse.installation_single_row') IS NULL OR to_regclass('pulse.binding_single_row') IS NULL THEN
    DELETE FROM pulse.binding WHERE ctid <> (
      SELECT ctid FROM pulse.binding ORDER BY is_enforced DESC, cluster_id IS NULL, ctid LIMIT 1);
    DELETE FROM pulse.installation WHERE ctid <> (
      SELECT kept.ctid FROM pulse.installation AS kept LEFT JOIN pulse.binding ON true
      ORDER BY kept.cluster_id IS DISTINCT FROM binding.cluster_id, is_detached = is_enforced, lease_ms DESC, kept.ctid
      LIMIT 1);
    CREATE UNIQUE INDEX IF NOT EXISTS installation_single_row ON pulse.installation ((true));
    CREATE UNIQUE INDEX IF NOT EXISTS binding_single_row ON pulse.binding ((true));
  END IF;
END $$;

-- A database that was restored from "pg_dump --schema-only" has the tables without their rows.
INSERT INTO pulse.binding SELECT (SELECT cluster_id FROM pulse.installation), true
  WHERE NOT EXISTS (SELECT FROM pulse.binding);
-- A cluster has another id for each source_id.
UPDATE pulse.binding SET cluster_id = NULL WHERE NOT EXISTS (SELECT FROM pulse.installation);
-- No store covers an advanced generation of a new source_id, and TRUNCATE keeps the sequences.
SELECT setval(seqrelid, seqstart, false) FROM pg_sequence
  WHERE seqrelid IN (to_regclass('pulse.generation'), to_regclass('pulse.service_key_hash'))
    AND NOT EXISTS (SELECT FROM pulse.installation);
INSERT INTO pulse.installation (source_id, is_detached) SELECT pulse.generate_id(), NOT is_enforced
  FROM pulse.binding WHERE NOT EXISTS (SELECT FROM pulse.installation);

-- A crash must not undo a commit on which a cached result relies.
CREATE OR REPLACE FUNCTION pulse.require_durable_commit() RETURNS text LANGUAGE sql
RETURN CASE WHEN current_setting('synchronous_commit') = 'off' THEN set_config('synchronous_commit', 'on', true) END;

-- Always empty. An insert queues one commit check, which a TRUNCATE trigger could not do itself.
-- Only versions 1 and 2 read the column.
CREATE UNLOGGED TABLE IF NOT EXISTS pulse.commit_guard (guard_id text NOT NULL);

CREATE OR REPLACE FUNCTION pulse.get_version() RETURNS int LANGUAGE sql RETURN 7;

-- Binds the database to the first cluster that uses it.
CREATE OR REPLACE FUNCTION pulse.bind_cluster(id bigint, instance_lease_ms bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pulse.check_service_role();
  PERFORM pulse.require_durable_commit();
  UPDATE pulse.installation SET cluster_id = id WHERE cluster_id IS NULL AND NOT is_detached;
  IF FOUND THEN
    UPDATE pulse.binding SET cluster_id = id;
  END IF;
  UPDATE pulse.installation SET lease_ms = instance_lease_ms
    WHERE cluster_id = id AND lease_ms < instance_lease_ms;
END $$;
