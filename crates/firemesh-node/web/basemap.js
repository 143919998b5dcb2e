// The node's raster tiles.

import { ApiError, fetchResponse } from "./api.js";

/** @import { Viewport } from "./viewport.js" */

const TILE_SIZE_PX = 256;
const MAX_CACHED_TILE_COUNT = 400;
const MAX_VISIBLE_TILE_COUNT = 160;
/** A browser opens six connections to a host, and the picture must never wait for one. */
const MAX_REQUEST_COUNT = 2;

export class Basemap {
  /** @type {Map<string, ImageBitmap | null>} Null while loading, or if absent. Least recently drawn first. */
  #tiles = new Map();
  #requestCount = 0;
  #zoomLevels;
  #onLoad;

  /**
   * @param {number[]} zoomLevels Ascending.
   * @param {() => void} onLoad
   */
  constructor(zoomLevels, onLoad) {
    this.#zoomLevels = zoomLevels;
    this.#onLoad = onLoad;
  }

  /**
   * Draws the best zoom level over the next coarser one, which fills its gaps.
   * @param {CanvasRenderingContext2D} context
   * @param {Viewport} viewport
   */
  draw(context, viewport) {
    const idealZoom = Math.round(Math.log2(viewport.worldSizePx / TILE_SIZE_PX));
    const levels = this.#zoomLevels.filter((zoom, index) => zoom <= idealZoom || index === 0);
    for (const zoom of levels.slice(-2)) this.#drawLevel(context, viewport, zoom);
  }

  /** @type {(context: CanvasRenderingContext2D, viewport: Viewport, zoom: number) => void} */
  #drawLevel(context, viewport, zoom) {
    const tileCount = 2 ** zoom;
    const sizePx = viewport.worldSizePx / tileCount;
    if ((viewport.width / sizePx + 1) * (viewport.height / sizePx + 1) > MAX_VISIBLE_TILE_COUNT) return;
    const corner = viewport.toWorld({ x: 0, y: 0 });
    const toLeft = (/** @type {number} */ x) => Math.round((x - corner.x * tileCount) * sizePx);
    const toTop = (/** @type {number} */ y) => Math.round((y - corner.y * tileCount) * sizePx);
    for (let y = Math.max(Math.floor(corner.y * tileCount), 0); y < tileCount && toTop(y) < viewport.height; y++) {
      for (let x = Math.floor(corner.x * tileCount); toLeft(x) < viewport.width; x++) {
        const tile = this.#getTile(`${zoom}/${x & (tileCount - 1)}/${y}`);
        if (tile) context.drawImage(tile, toLeft(x), toTop(y), toLeft(x + 1) - toLeft(x), toTop(y + 1) - toTop(y));
      }
    }
  }

  /** @param {string} path */
  #getTile(path) {
    const tile = this.#tiles.get(path);
    if (tile !== undefined) {
      this.#tiles.delete(path);
      this.#tiles.set(path, tile);
    } else if (this.#requestCount < MAX_REQUEST_COUNT) {
      void this.#loadTile(path);
    }
    return tile;
  }

  /** @param {string} path */
  async #loadTile(path) {
    this.#requestCount++;
    this.#tiles.set(path, null);
    if (this.#tiles.size > MAX_CACHED_TILE_COUNT) {
      const [[oldestPath, oldestTile]] = this.#tiles;
      oldestTile?.close();
      this.#tiles.delete(oldestPath);
    }
    try {
      const blob = await (await fetchResponse(`basemap/${path}`)).blob();
      this.#tiles.set(path, await createImageBitmap(blob).catch(() => null));
      this.#onLoad();
    } catch (error) {
      // After a network error, the next periodic redraw asks again.
      if (error instanceof ApiError) this.#onLoad();
      else this.#tiles.delete(path);
    } finally {
      this.#requestCount--;
    }
  }
}
